# Restoring a half-restored snapshot ended the flaw

**Found by** an independent test of orders, by a model, before their release.

**How it showed.** `--at` picked a snapshot from after a failed restore, and the next backup of that mixed tree was complete.

**Cause.** Any restore that ended well removed the mark.

**Fix.** The mark stays, and the order fails with that reason.

**Test.** `a_restore_replaces_nothing_unsaved_and_follows_no_new_link_above_its_job`.
