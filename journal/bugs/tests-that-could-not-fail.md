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

A second reader compared the fault tests that were changed later with those of 0.3.0, by reading them.

| Test | Change | Verdict |
|---|---|---|
| Nights on Btrfs | Its files are years old, since new ones get no stamp there | As strict: the bounds are the same, and it also checks that a new file is read again |
| A small shard's seeks | Up to three, where it was one | Looser, by the recorded cost of writing no zeros ahead. It now bounds the bytes too |
| `latest` and a rival series | Any message fails it, where one did | Stricter |
| A direct write during the read | Up to five tries | As strict: a try that names nothing must have saved the old bytes without a stamp, and one try must name the file |
| A node's certificate under a lock | The admin's `Reject` is no longer refused | The product changed. Nodes are still refused, and two new tests check that a rejected pack outlasts the lock |
| Recoding and the reserves | Four seeds, where it was one | Stricter |

`dev/open-bugs/run` left out the scripts that need an earlier release when the checkout had no history, and passed. It now fails.
The fuzz target `ledger` raised the level beyond the newest, which no leader proposes, and stopped on its own input. It now skips that command.

The test of a paced round later failed in one seed, with quiet rounds of 1.33, 0.98 and 0.90 s against a paced one of 2.63 s. It compared a first round, which
reads every tree, with one that remembers the lists. Now a round runs before any is timed. The seeds and limits are the same. With the delay a paced round
takes at least 2.59 times as long. Without it the least is 1.63, so the first limit of 2 still can't be put back there.

**Wrong guesses.** We took the excess over dwindling data for a night's lag, but measured against the night before it still broke the limit.
A test of direct writes without a loop device read the file twice, since others write to that disk, so it was dropped.

A last pass went through the tests that were still looser than at first.

| Test | Was | Now |
|---|---|---|
| Two of nightly pipes | They varied `INVOCATION_ID`, which Cairn ignores, in place of `NIGHT` | They vary each. With `NIGHT` the series stay the same, as the first form demanded, but the night before is kept too. That is the cost of the rule of feeders: nothing tells `NIGHT` from `DATABASE` |
| A paced round | 1.5 times as long on idle machines | Its marking must take twice as long, in all 40 runs. The least is 2.17. The whole round keeps its limits, since most of an idle one is messages and polls |
| Dwindling data | 115% and 0.32 MB | 115% and 180 bytes for each entry of the index, which is 0.12 to 0.25 MB. The most is 166. The disks' listings showed three copies of the index, and packs that outweigh their tiny chunks. Removed shards were a small part |
| Dense patching | Under 50% | Under 45%, where it costs 44.7%, and under 25% on the first night of each week. The first limit of 25% was for a cache of whole bases, which went for speed and not for a fix |
| A small shard's seeks | Up to three, and under 1,000 bytes | Exactly three, and exactly its record. Two of them are the cost of writing no zeros ahead |
| The cold ext4 | One night of three | Two of three. No night of over 200 on a busy machine came above 577 requests, where the limit is 700. But the scout comes in by the clock, so a busy machine can spoil a night |
| The storm | It released `lost-ledger` after every recovery | That hold fails the seed. It was set in none of the 939 seeds with a recovery, out of 6,000. `successors.rs` has the cases in which it is due |
| A collection behind another | It passed without its fix | It fails if a deposed leader still reports |

Two fixes had tests of their helpers alone, and would have passed with the call left out: the rehearsal of patches, and the probe of a share that is no longer named. Each now has a test of the whole.

The whole of `scripts/planted-bugs` was then run, and caught all 116. The simulation's slowest were the missing seal, at seed 2,222 of 3,000, which now has a test's plant too,
and a recovery that drops snapshots, at 429. The 73 that name a test of the workspace were also run with nothing planted, and none failed.
A second run of the 28 whose files had changed meanwhile missed `read-from-unmounted-exits-0`: a later fix also names a folder that is unmounted before
its turn, which was all that the test did. It now unmounts one after its turn too.

**Still weak.** The ledger's size over sixty nights leaves out the audit record, which has a bound of its own. The test of a check's memory covers its sets, and not a whole check.
