# A user's weekly job ran at every tick while its disk was full

Found by an independent test of the known bugs, by a model. Under cron, on a full Btrfs, a weekly job stopped its service every five minutes.

**Cause.** A user's spare note of runs lay in `XDG_RUNTIME_DIR`, which cron doesn't set.

**Fix.** It then lies in `/dev/shm/cairn-UID`, provided that this is a folder which only that user can enter.

**Cost.** Such a user has an empty folder there.

**Test.** `a_user_without_a_session_notes_a_run_in_memory_while_the_disk_is_full`.
