# `--delete` took over 700 MiB with large xattrs

**Found by** an independent test of restores, by a model.

**How it showed.** 12,000 files with 60 KB of xattrs each broke the bound of 256 MiB.

**Cause.** Steps were gathered by count, both by the pruner and by the walk that reads ahead.

**Fix.** The pruner drops xattrs and content, which left 507 MiB. The walk's lots now end at 256 KiB too, which leaves 109.

**Test.** `reading::memory::large_xattrs_do_not_pile_up_while_deleting`.
