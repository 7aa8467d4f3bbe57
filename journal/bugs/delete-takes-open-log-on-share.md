# Files were deleted on a share without a word

**How it showed.** An independent test of restores, by a model, found this. `--delete` removed a log that a program had open. In `console-deletes-open-log-on-share`, the task didn't set `needs_restart`.

**Cause.** Only replacing made the remark.

**Fix.** Deleting makes it too, in a restore and in an undo. A share can't tell who has a file open, so the file still goes.

**Tests.** `files_that_are_deleted_on_a_share_are_named`, in `crates/cairn/tests/cluster/reading/sparing.rs`, and `on_fuse_a_task_that_only_deletes_asks_for_a_restart_too`.
