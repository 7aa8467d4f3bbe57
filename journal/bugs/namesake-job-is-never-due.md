# A periodic job never ran beside another of its name

Found by an independent test of jobs and recipes, by a model.

**How it showed.** With two credentials on a machine, the second job called `files` was never due.

**Cause.** The timetable went by the name alone.

**Fix.** It also goes by the credential's key, the machine and the tags. A change of those makes a job due once more.

**Test.** `timer::jobs_of_one_name_in_two_series_are_each_due`.
