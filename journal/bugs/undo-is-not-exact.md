# An undo didn't put everything back

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** A read-only file with an xattr came back empty, at every try. A folder kept an xattr that the restore had given it, and the drafts of a killed restore stayed. On a full disk an undo cut files short, and ended as `incomplete` with only tar's "Wrote only".

**Cause.** GNU tar 1.34 makes such a file with its final mode before it writes to it, which works only for root. It removes no xattr from a folder, and writes under the real names. Drafts aren't in the list.

**Fix.** The archive has everything writable, and the list has the true modes, which the undo sets and checks. Each folder is first cleared of abandoned drafts and of user xattrs. A lack of space fails the undo, which says to run it again.

**Test.** `an_undo_gives_back_read_only_files_and_leaves_no_xattr_or_draft` and `an_undo_that_runs_out_of_space_fails_and_can_be_run_again`.
