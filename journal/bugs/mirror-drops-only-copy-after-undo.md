# The mirror dropped the only whole copy after an undo

Found by an independent test of the mirror, by a model.

**How it showed.** An erasure was pushed and undone, and the cluster then lost a pack. The original row expired, and the file restored from nowhere.

**Cause.** A push kept only the latest row in place of a damaged revision.

**Fix.** A revision whose tree the mirror has is listed though it is damaged in the cluster. Otherwise every row of the snapshot stays.

**Test.** `the_mirror_keeps_the_only_whole_copy_of_what_an_undo_has_brought_back`.
