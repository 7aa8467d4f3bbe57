# One large xattr stopped a whole restore

**Found by** an independent test of restores, by a model.

**How it showed.** ext4 answers `ENOSPC` for xattrs that outgrow a block, and the restore called the disk full.

**Cause.** The error's kind was passed on.

**Fix.** A failure to set an attribute only names its file.

**Test.** `reading::keeping::xattrs_that_outgrow_their_block_do_not_stop_the_restore`.
