# An overtaken job shuts out one whose hours begin later

**Open.** An independent test of the order of jobs found it, by a model. 0.7.0 doesn't have it.

A run begins at 02:00 with a job of 45 minutes. `mail` has the hours 02:30-04:00, and `archive`, which takes two hours, 02:00-06:00. On one night a slow job uses up the hours of `archive`.
For four weeks `archive` then goes first, since the hours of `mail` haven't begun when the order is chosen. So `mail` is `out_of_time` each night, and never counts as overtaken.

This is the fourth fault of promoting overtaken jobs. The next step is to replace that mechanism, as by choosing the next job each time that one ends.
