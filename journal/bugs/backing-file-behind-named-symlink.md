# A saved backing file was called missing

**Found** by an independent test, by a model, before any release had it.

**How it showed.** The backup named a symlink to the folder of images, and a clone named its template by the real path. Both were saved, yet the backup exited 3 and called the clone useless.

**Cause.** The template was looked for under the clone's name for it and under its real path. The snapshot has it below the symlink.

**Fix.** It is also looked for through each symlink that the backup follows.

**Test.** `a_backing_file_counts_as_saved_if_it_lies_behind_a_named_symlink`.
