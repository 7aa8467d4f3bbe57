# Putting back after a kill said nothing

**How it showed.** A restore of one user's file brought back another's defaced page and exited with 0.

**Cause.** Only what stayed aside got a notice.

**Fix.** The restore names the top folder and counts the files.

**Test.** `after_a_kill_backups_exit_with_3_until_a_restore_has_put_all_back`.
