# An ordered restore wrote outside its job

**Found by** an independent test of orders, by a model, before their release.

**How it showed.** A folder above the job's path had become a symlink, and the restore wrote and deleted behind it.

**Cause.** Any link in a job's own path was taken for the operator's.

**Fix.** A link must be one that the snapshot followed to the same place. That is checked before anything is saved, as is that the snapshot has each path.

**Test.** `a_restore_replaces_nothing_unsaved_and_follows_no_new_link_above_its_job`.
