# Some tests had been loosened, or could not fail

**Found by** a reading of the tests' history, by a model.

| Test | What was wrong | Now |
|---|---|---|
| A paced round | One seed, with 30 ms added to all work | Twenty seeds with the delay, and twenty without. Without it a paced round takes 1.65 to 2.3 times as long, so the first limit of 2 is 1.5 there |
| The backlog at a slow disk | Any 15 retries passed | None before the node is named, and then no more than the uploads that were under way |
| Sixty nights | No grace period, and the workload that failed was gone | Both run. With grace the limit of 115% holds. Data that dwindles needs a fixed 0.32 MB more |
| Patching | The denser edits were gone | They run again, and every night is compared. They cost 44% of the file a night, where the cache of bases kept under 25% |
| Seeds 5190 and 710 | No scenario failed without their fixes | Each has one in `regressions.rs`, and a planted bug |
| The upgrade from level 1 | It ignored collections' errors, and the fixture's lost tree stops a round | It forgets that snapshot first. Every collection must succeed, in the test of two levels too |
| The golden test | It passed without a log of the newest level, and hid that its script never had `Retire`, `Inherit` or `ReadOn` accepted | The log is required |
| A direct write gets no stamp | A new file that isn't cached might have had none anyway | The file is cached, and must get a stamp once it is closed |
| The audit | Any number of commands could exit with 1, and a rewound backup could end in any way | No command may fail, but a rewound backup or the restore of a forgotten snapshot. A rewound backup may die only of a signal or a library's panic |

**Wrong guesses.** We took the excess over dwindling data for a night's lag, but measured against the night before it still broke the limit.
A test of direct writes without a loop device read the file twice, since others write to that disk, so it was dropped.

**Still weak.** `a_collection_that_waits_behind_another_outlasts_a_pause_of_the_leader` passes if `Collector::serve` stops asking whether its
node still leads. The ledger's size over sixty nights leaves out the audit record, which has a bound of its own.
