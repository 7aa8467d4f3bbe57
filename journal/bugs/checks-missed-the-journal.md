# Some checks could not meet the bugs that they were for

**Found by** a review of the tests, by a model.

| Check | What was wrong | Now |
|---|---|---|
| The audit | A node keeps no journal on its disks' own file system, so no audit had one | `--machines` gives the disks a file system apart, and counts the power cuts that meet a journal. CI runs that |
| The short audit | It passed without a trial of P2 or P3 | It demands them, and tries once more after the faults |
| The upgrade | CI ran none | CI builds 0.5.0, and upgrades from it under load |
| The simulation | It didn't count journals, or fail the disks beneath them | `simulation/journals.rs` does both |
| Two excuses | A command could give up minutes after the faults, and a date could be refused with no clock wrong | Each needs its fault |
| The open bugs | A racy script passed whether or not its bug showed | Each must show it within six tries |

The simulation's new stage at first only restored the backup afterwards, and passed 300 seeds on code that deleted journals. That takes an event within a second or so on more nodes than the parity,
and repair hid each smaller loss. A count of the shards on the disks, before any repair, failed in 7 seeds of 1,500, and in none of 2,000 once the bug was fixed.
