# A home that the backup left out restored as `done`

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** The home was a mount, which `--one-file-system` left out. The point had no mark, and its restore was `done` with no file.

**Cause.** Neither looked at the snapshot's gaps.

**Fix.** A snapshot that has nothing of the folder is no restore point, and a restore names each gap at or below its paths. So a restore of a home with a marked cache is `incomplete`.

**Test.** `a_restore_is_done_only_if_all_that_was_asked_for_is_so`.
