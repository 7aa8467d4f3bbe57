# The order of overtaken jobs still starved some

**Found** by an independent test of the fixes for waiting jobs, by a model, before any release had them.

**How it showed.** After one slow night, the job that had lost its hours went first for four weeks, and cut off a job with shorter hours on each of those nights (`one-slow-night-starves-first-job`).
A periodic job that was cut off once, and overtaken from then on, never went first (`cut-off-job-never-goes-first`).

**Cause.** An overtaken job passed all others. The timetable then sorted last every job whose last run had saved nothing, however long ago that was.

**Fix.** One function orders them, after the timetable. The overtaken jobs, and those whose hours end sooner, go first, in the order of those ends. A failed job stays last only until it is next overtaken.

**Cost.** A job that hangs can take its hours from the others on every second day.

**Tests.** `an_overtaken_job_passes_none_whose_hours_end_sooner` and `a_periodic_job_that_has_failed_goes_first_once_it_is_overtaken`.
