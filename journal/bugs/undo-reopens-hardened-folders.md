# An undo loosened folders that had been hardened

**Found by** an independent test of the new undo before its release, by a model.

**How it showed.** A later `chmod 555`, sticky bit or new group was taken back, as `done`.

**Cause.** Only the rights of the group and of others were compared with what the restore had left.

**Fix.** The group and each other bit of the mode are compared too.

**Test.** `an_undo_copes_with_symlinks_and_closed_folders_and_keeps_later_hardening`.
