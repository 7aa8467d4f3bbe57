# A schedule for each mirror

**The problem.** A cluster remembered 64 mirrors and had one schedule. In an independent test, by a model, scheduling a monthly archive ended the hourly pushes off site, with exit 0, and `status` then said that the mirror had every snapshot.

| Option | Verdict |
|---|---|
| Warn, and replace | A script would still lose its second copy |
| Refuse the second | This is the rule below level 7. By itself it leaves an archive to the user's own timer, with no alert |
| One map of all schedules | Cleanest, but 0.6.0 reads the present fields in a rolling upgrade, in `status` and in the nodes' notes, so they would have to be kept in step |
| The first keeps its fields, and the others are a list | Chosen. Nothing is stored twice, and a cluster with one mirror encodes as before |

`ScheduleMirror` itself adds from level 7, so an admin's program of 0.6.0 can't end a schedule by setting another.

The metrics got no label for the mirror, since the alerts that users have installed take the maximum of the lag and of the interval apart. A monthly archive would then hide an hourly mirror that is a week behind.
They describe the mirror that is behind by the most intervals instead.

**What it costs.** A change to any schedule interrupts the scheduled pushes that are under way, which then resume. A revocation makes every scheduled mirror push at once, and that includes an archive.

**Tests.** The unit tests in `ledger/src/state/schedules.rs`, and `each_mirror_follows_its_own_schedule_and_fails_by_itself`.
