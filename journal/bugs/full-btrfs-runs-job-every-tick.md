# A full Btrfs or ZFS ran a due job at every tick

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** With the jobs' state on it, no run was noted.

**Cause.** [Overwriting the timetable in place](full-disk-runs-weekly-job-every-tick.md) needs room there too.

**Fix.** A timetable that can't be written at all is kept in `/run`, or in another user's `XDG_RUNTIME_DIR`, until it can. A restart meanwhile costs one more run.

**Test.** `timer::a_run_is_noted_in_memory_until_its_state_can_be_written_at_all`.
