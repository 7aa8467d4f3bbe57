# A bitmap was trusted by the snapshot of another disk

**How it showed.** A reading of the code found it before any release. Say that two guests name their bitmaps by the date, and one has no snapshot, but is backed up with `--bitmap`. It got the other's bytes wherever nothing was marked.

**Cause.** A new series takes the most similar snapshot as its parent, and that one's note counted like its own.

**Fix.** Notes count only within a series, and `--bitmap` needs `--job`. Another series' snapshot still serves to compare blocks with.

**Test.** `a_bitmap_counts_only_within_its_series_as_other_disks_may_have_one_of_that_name`.
