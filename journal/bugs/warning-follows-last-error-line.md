# A stopped backup warned after its error

**How it showed.** An independent study of CI's failures, by a model, found that the rolling upgrade failed in one of eight runs. A backup that got SIGTERM printed its error, and then a warning about the cache.
Under `--json` the last line must be the error, so the audit counted a failed backup. With the exit slowed, 29 of 192 stopped backups did it.

**Cause.** A command ends without waiting for threads that may be stuck on a disk, and the walk's thread could still print.
The warning was wrong too. Where other jobs' signatures had taken all the room, it advised `--base-cache` of 0 bytes: it left out their share of the limit, and the signatures that hadn't fitted.

**Fix.** Before its last line, the main thread takes the lock of standard error and never gives it back. Notes, logs and panics all go through that lock. A stopped pass gives no advice, and the advice counts both shares.
The audit knows an interruption by its code. A line after the error of a stopped command is now a broken claim by itself, except from the earlier release of an upgrade.

**Cost.** None.

**Tests.** `no_other_thread_speaks_after_a_commands_error`, `a_job_whose_room_others_have_taken_is_advised_a_limit_that_is_enough` and `only_an_earlier_release_may_warn_after_its_error`.
