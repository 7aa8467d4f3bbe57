# The only right snapshot was refused

**How it showed.** An independent test of restores, by a model, found this. A spot check found a write that a bitmap had missed, and the disk was read whole. A dump of that snapshot onto a device was refused, with the advice to choose another, and all others were stale.

**Cause.** Restores and dumps took every flaw for a bad copy. A spot check's flaws speak of the earlier snapshots.

**Fix.** Those three kinds are still named, but hold nothing back. They never take the place of another flaw of the same file.

**Cost.** They are known by their text, so one that another release has worded differently still counts.

**Test.** `only_what_a_spot_check_has_mended_counts_as_right`, in `crates/host/content/src/flaws.rs`.
