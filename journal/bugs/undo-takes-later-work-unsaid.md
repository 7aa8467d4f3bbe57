# An undo took later work without a word

**Found by** a test of the pages in a browser, by a model.

**How it showed.** A second undo of one restore overwrote an edit and deleted a new file, as `done`. So did the undo of a cancelled restore, for a file that this had never reached.

**Cause.** An undo didn't know what the restore had left, or that it had been undone.

**Fix.** [The undo no longer uses tar](../undo-points.md). It leaves and names a file that differs from what the restore meant to leave. A restore whose undo is `done` is marked, and its point goes.

**Test.** `an_undo_takes_back_only_what_the_restore_did`.
