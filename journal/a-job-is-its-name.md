# A job is its name

## The problem

Snapshots of one series expire each other. Release 0.4.0 guessed the series from the command lines of a backup's callers, its session, a counter of pipes in the cache, a list of some 70 variables
that don't count, dates in names, and paths that drifted like a wildcard's. Each guess had been added for one loss, and independent tests, by a model, found more: dated folders that expired each other,
two tenants' exports that differed only in a token, two databases that came through `ssh` on different days, and a broken pipe that expired the whole dump. `--job` didn't settle it either. One name
could have a new series each night, so that nothing expired.

## The rule

A series is the host, the machine, the name and the tags, with the exact words and folder of a command that is given on the command line. Without a name it is the exact paths and options. A path that leaves
a job is a loss. Where the user's words can't show that a snapshot replaces the earlier ones, it is saved and *expires nothing*.

Dates are still recognised in names, in `similar_names.rs`, but only to choose a parent or a base for a patch. A wrong guess there costs reading and upload.

## What "expires nothing" means

The fate of each snapshot is the one that it would have if no other snapshot in doubt existed. A property test checks that against the plain rules.

| Option | Verdict |
|---|---|
| Refuse such a backup | An upgrade would stop a fleet's dumps |
| Mark it as flawed | Flawed snapshots expire each other, and every night would exit 3 |
| Keep all after the last ordinary snapshot, and apply the rules to the rest | One later ordinary snapshot would let a broken pipe take the place of a whole one of the same day |
| Give each a series of its own | Safe under every release, but `job list` grows by a row a night, and a failure is never cleared. **Used until hosts may write level 5** |
| A flag in the record's public part | **Used from level 5** |

A random feeder in a record of level 3 would have kept the series together below level 5, but a leader of 0.4.0 spares other feeders for only 25 hours.

## The upgrade

`series/inherited.rs` repeats 0.4.0's hash of a job, without the dates, so a job finds its series and its parent. A pipe's hash had its callers, so pipes are matched by machine, name and tags.
An unnamed command's hash had its environment, and a piped command's its callers. Those begin a new series, from the most similar snapshot, and expire nothing anyway.

A name may now cover what 0.4.0 kept apart.

- **Several series with different paths.** The first idea was to continue only the newest. Two jobs that share a name would then have had a loss each night, and each would have read everything, as its parent
  was the other's. The second was to flag every such name, but any job that had ever dropped a path has two series. So they go on side by side, and a run joins the one that shares most of its paths.
- **A tie between series, or several feeders in one.** The job is *mixed*: it expires nothing, and is flagged. The leader sees several feeders by itself, so this also holds for hosts of 0.4.0. Only the host sees a tie,
  and says so in each record. `cairn job confirm` is a command of the ledger, and not an option of the backup, so that the admin needn't edit a host's crontab. If a recovery loses the confirmation, expiry only pauses.

While runs are set apart, their job's real series gets no snapshots. `--end-after` would have ended it, so until hosts may write level 5 a series counts as running while any series of its name does.
A leader of 0.4.0 doesn't know that, which is one more reason to upgrade the nodes first.

## Costs

- Unnamed jobs with wildcards or dates, unnamed commands and pipes keep every snapshot until their user changes them.
- A job that is run with `--trust-pipe`, or that has two dumps under one name, can lose a dump. That is the user's word, and no rule can tell it from one dump that has changed.
- Jobs that last ran under 0.1.0 or 0.2.0 begin a new series, with their old snapshot as the parent.
