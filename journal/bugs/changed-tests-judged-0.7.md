# Are the tests and promises of 0.7.0 as strict?

These verdicts are by a model that wrote none of the changes. It read the changes from 0.6.0 (5c107d33) to bf2e64a7, and ran nothing.
[An earlier reading](changed-tests-judged.md) covers 0.6.0.

## Less strict, or weaker

| Change | Verdict | Smallest remedy |
|---|---|---|
| A customer's restore on a share is now a limit | Its bound is that the restore names the files that it replaces. The console's worker drops those notices, and that is the very case that the limit's script shows | Give the task one note to restart the account's programs |
| A stopped backup reads everything again where no timestamp is trusted | It is listed as a limit, though what must be read should resume. ZFS without `zpool history` is now such a place, so a job there that fitted its hours may never end | List it as a known issue |
| The crowded property in `tearing.rs` accepts `/lock` on its last night | Seed 12 had failed. That is the only flawed file left, so the last assertion no longer shows that spared snapshots are freed unasked. The nightly check of sound copies is intact, and the manual states the cost | First run two nights without accepting, and assert that the spared list doesn't grow |
| `months.rs` allows the peaks that the newest record names | Keeping peaks is intended, but the checker takes them from the product. It bounds their number at 12, and not their age | Assert that each is from the last 180 days, or belongs to a path that has since reached a new low |
| The audit excuses exit 3 with "restarted without hearing from" | The warning is intended, the output is still judged, and it fails a run once the faults are over. During faults, nothing checks that a node was down and others had restarted | Require that of the record of faults |
| `an_observer_that_gets_a_seat…` waits for the seat | As strict about the seat, which its assertions need. But no test of placement has the old voter return between the catalog and the seat | Add that order as a test |
| The test of a volume of the release before that was cut short now starts this release before the cut | It fits the fix, which notes lengths at a start. A volume of 0.5.0 that is cut before that start, in a store that has run at level 6, has no test and no line in the limits | Add the line, or keep the old order as an expected failure |
| CI's rolling upgrade runs the shipped build | It tests what users get, but without debug assertions or checks for overflow | None needed, unless both builds fit the time |

## As strict, or overturned on purpose

| Change | Verdict |
|---|---|
| Simulation: the excuses of readers, of the union and of a recovery | Stricter. Each now needs its fault or its message. A healthy cluster may not doubt its list |
| Simulation: hosts try their paths again before a site must be borne | As strict. `status` now counts those paths, and no host may stay named afterwards |
| Audit: every run spans a collection with a backup | Stricter |
| `.ci/run` | No check is dropped. It adds 200 seeds, the scripts' controls, the ignored tests of databases and a drill. `dev/open-bugs/run` is unchanged |
| `scripts/planted-bugs` | Two bugs went with the levels below 6. The changed ones plant the same faults |
| `scattered_writes_cost…`: 1.5 became 1.7 | Overturned: overwritten blocks now go after 56 days, which costs 1.6. Its other bound fell from 2.0 to 1.6 |
| Two tests of resumption set the policy's grace to zero | Overturned: a leader no longer finishes a round with a shortened grace unasked. Their assertions stand, and a new test has the other case |
| `the_copies_never_take_the_last_room…` | Overturned: the copies now come before backups. Its successor checks the reserve, and that a full store collects |
| A part that wavers keeps no extra snapshot; a peak goes after 90 days | Overturned: any fall keeps its peak, for 90 to 180 days. The new tests bound both number and time. The cap of 32 peaks is a known issue |
| A changing hard link stays one file | Overturned: it stays one file or is named |
| Damaged restores, symlinks at named paths, substitutions, clones, and exit 3 after revocations | Overturned, each towards keeping or refusing more |
| Tests and expected failures of the levels below 6 | They went with those levels. Tests of the migration take their place |
| The other deleted expected failures, and the 24 deleted scripts | Each has a fix or a stated bound. This rests on the tests' changes and names and on the journal, and not on a reading of every fix |

P1 to P8 are unchanged. The spot check's 28 days now hold only where a job's hours allow, which is intended, and `status` names a job that is behind.
