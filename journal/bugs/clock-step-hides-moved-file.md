# A step of the clock hid a moved file

Found by an independent test of a host's backups, by a model.

**How it showed.** The clock was set back a minute, and a file then moved to a folder that had had its turn. The backup exited 0 without it.

**Cause.** The folders' new ctimes seemed older than the backup.

**Fix.** Each look ends by comparing the wall clock with the monotonic one. After a step back it proves nothing, and the start of the pass
moves back too.

**Test.** `moves::a_look_proves_nothing_if_the_clock_was_set_back_during_it`.
