# An erased path restored through a named symlink

Found by an independent test of the mirror, by a model.

**How it showed.** After a folder had moved behind a symlink, `dump` still gave the file under the erased path.

**Cause.** Readers follow the links that a backup was given, and the erasure did not.

**Fix.** The place behind such a link is erased too, and named.

**Test.** `it_follows_a_symlink_that_the_backup_was_given`.
