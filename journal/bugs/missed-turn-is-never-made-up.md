# A machine that is off at its turn never runs a daily job

Found by an independent test, by a model.

**How it shows.** A job has `hours`, and `every` of a day or more. Within those hours, `cairn run --due` does nothing and exits 0, though the job last ran five days ago, or never.
With `hours = "18:00-08:00"`, most machines that are switched off at 19:00 would never be backed up.

**Cause.** Each machine has a fixed turn in the first half of the hours, and every run waited for it.

**Fix.** A first run, and one that was already owed a day ago, start as soon as the hours allow. That alone left a machine that is always off at its turn a day late each time. So the timetable notes that a run began early, and
the next ones do too, until the timer has once found the machine on at its turn.

**Not chosen.** Moving the turn to the time of a late run: one outage would end a fleet's spread for good.

**Limits.** After a whole fleet has missed a night, it starts together once.

**Test.** `timetable::tests::a_machine_that_is_always_off_at_its_turn_makes_up_its_runs`.
