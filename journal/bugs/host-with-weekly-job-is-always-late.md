# A host with only a weekly job was late for six days of each week

Found by an independent test of monitoring, by a model. The host was `old` 26 hours after each run, and raised `CairnHostLate`, though its job was on time.

**Cause.** The host's last success was compared with `--old-after`, whatever its jobs' schedules.

**Fix.** That test is left out if the host has watched jobs with snapshots, and each of them has a schedule.

**Cost.** Such a host's silence shows only when one of its jobs is late.

**Test.** `a_host_whose_only_job_is_weekly_is_late_only_when_that_job_is`.
