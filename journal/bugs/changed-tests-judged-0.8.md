# Are the tests of 0.8.0 as strict?

This review was made by a model that wrote none of the changes. It read those from db60844b to f7dfd6e1, and ran nothing.

## Weaker and unjustified

| Change | Remedy |
|---|---|
| 33566c1b deleted `spot-check-costs-a-night`, which had stopped seeing the spot check for an unknown cause | Find the cause, which may be in the product, and hold the backup at a hook |
| The console's test of orders took along its checks of the last hour's counts, "Show these hosts" and the Jobs page, which all stay | Check them with an incomplete backup. The other removals took no test of anything that stays |
| `ending-one-schedule-ends-a-new-one` went with its fix, and has no successor | Port it to Rust. Do so for `push-waits-silently-for-wrong-status` and `console-deletes-open-log-on-share` too, whose entries name only a related test |

## Weaker but justified

| Change | Reason |
|---|---|
| Salvage in a full store is an expected failure again (05c3f5f9) | Its fix lost a confirmed backup, which a new test guards against. The stall is a known issue |
| `snapshots_hosts_and_deduplication…` gives two nodes up before collecting | No pack is retired in doubt. The simulation tests the refusal |
| `no_kill_leaves_a_database…` accepts a placeholder | A program that comes in between must fail, which new tests check. Otherwise the log must now exist |
| `whether_a_job_is_due…` lost its end | A job that missed its turn must now be reported, which `jobs/turns.rs` demands |
| Jobs with live mounts gained `read_live` | A changed live mount is now a flaw unless accepted |
| Pushes gained `--yes` or `may_drop`, also in five testers' scripts and their checker | A shorter delay needs consent, which `mirror/delays.rs` tests |

## As strict, or stricter

| Change | Verdict |
|---|---|
| The databases' reading (7daee6c4) | The old limit was wrong. The new one adds what a page or grain touches, drops the flat slack, and keeps both caps |
| The count of system calls (9c5d40ab) | The bounds stand. It can no longer notice a walk that wrongly sees a wait |
| The emulator (8db813e0) and the recipes' expected failures (0980d6ee) | Both are stricter |
| The udev rule in `seals.rs` | It hides only the test's loop device |
| Levels 7 and 8 (d4459287) | The assertions stand, and level 7's golden log is 0.7.0's. But `cut_at_every_write` lacks `level7-noted`, and no storm begins at level 7 |
| The audit's `last_words` (4b668f73) | It is stricter: no line may follow a stopped command's error. Only earlier releases are excused |
| `a_host_that_a_loss_has_hit…`, `covering.rs` and `watching.rs` | Each demands that more is kept or shown |
| The testers' script of an import elsewhere | Only its control changed, to set `old_host` |
| `.ci/run` and `check-wire` | They now try both earlier releases |

## Earlier findings, as of 0.7.0

| Finding | Is it mended? |
|---|---|
| The drill keeps the leader's ledger | Partly. It prefers a follower's complete log, but never tries a stale one |
| The simulation's excuses | Partly. They need `fault_gap` again, but are as broad |
| The audit takes exit 3 for success | No |
| No storm spans the migration | No, it begins at level 6 |
| `mirror/filling.rs` was deleted | It is back, with four tests |
| The record is rotted until `check` counts it | Yes, an overlooked copy now fails |
| No record is lost after a fill | No |
| `months.rs` takes its peaks from the product | No |
| The old voter's return before the seat | No |
| The mute FUSE server's control accepts any end | No |
| Every test may take 40 minutes | No, and the longest may take 90 |
| Expected failures pass when they can't run | Yes for the databases, but not for the TPM |
| CI only dry-runs the planted bugs | No |
| `interrupted-recovery` accepts any failed `recover` | No |

## New tests that could fail by chance

None of the new scripts judges a speed. The new Rust tests were searched for waits, and only some were read whole.

| Test | Risk |
|---|---|
| `guests_that_two_others_kept_waiting…` | It releases the guests without waiting for SIGTERM to be handled, so the third may get its turn |
| `queued-job-loses-its-place` | Its control breaks if load makes the job's lease lapse |
| `other-jobs-records-fill-memory` and `one-search-takes-gigabytes` | They compare peaks of memory with fixed margins, of 30 and 100 MiB |
| `recovery-mixes-up-reused-numbers` | It takes the first packs that appear, and needs their ids to coincide |
| `new-disk-inherits-worn` and `returned-node-fills-root-beneath-its-disk` | They give the nodes' own timers two or three minutes |

The runner retries a script only within its first seven minutes. Two new tests on shares, in `reading/databases.rs` and `reading/sparing.rs`, pass silently without `/dev/fuse`.

## What was then mended

| Test | Change |
|---|---|
| `guests_that_two_others_kept_waiting…` | It keeps its hook until the signal has made the run release the guests |
| `queued-job-loses-its-place` | Its lease lasts 24 hours |
| `recovery-mixes-up-reused-numbers` | It demands all five packs of each host, and looks on every node that can have them |
| `other-jobs-records-fill-memory` | With 12 snapshots in place of 8, the peak grows by 77 to 79 MiB, and in the control by at most 1. The bound is still 30 |
| The console | Its counts, "Show these hosts" and the Jobs page are checked with a failed and an incomplete backup. The search must show an event that came after the first page |
| Tests that can't run | Four tests on FUSE say that they are skipped, and so does the TPM's |
| `cut_at_every_write` | It has `level7-noted`, with 70 cuts |
| `spot-check-costs-a-night` | It is back, and shows its bug again. It had needed a whole cycle of 28 days |
| The three fixes without a test of their own | Each has one |

Three scripts were left as they are, after runs on an overloaded machine. In `one-search-takes-gigabytes` the peak grew by 182 to 187 MiB, and in the control by at most 1, against a bound of 100.
`new-disk-inherits-worn` and `returned-node-fills-root-beneath-its-disk` wait for states. Each ran in at most 7 seconds, and its shortest limit is a minute.
No storm begins at level 7 yet, and the earlier findings stand as above.

## The later changes

A model that wrote none of them read the changes from f7dfd6e1 to cd39da08, and ran nothing. The audit, the simulation's excuses and the scripts' runner are unchanged, and no test was deleted.

| Weaker and unjustified | Remedy |
|---|---|
| The S3 gateway's unit test (b3a6239e) rightly demands `Denied` for a hidden lock. But its "no lock" had guarded against [a proxy's page failing every push](proxys-page-fails-every-push.md). That now rests on a branch in `push/locking.rs` for which no test was found: both tests of a hidden lock begin with a locked push | Push to a new bucket under `HidesLockBehindGateway`, and demand exit 0 and no `locked_until` |
| `migrating.rs` always sets `names='*'`, so no import from borg succeeds with the guide's empty `names` | Set it only if the host's name has a dot |

| Weaker but justified | Reason, and what is lost |
|---|---|
| `gc_frees_the_dead_part…` | 15% was never promised. The new bound is the manual's 20% and 500 kB, so 23.6% in all. More must be freed than before, and a unit test pins the 20% |
| `whatever_is_asked_of_unequal_nodes…` | Two backups within ten rounds were never promised, and the manual lets them wait for room. But a stall of any cause may now last 40 rounds. It would be stricter to allow the extra rounds only while backups wait for room |
| `datasets_are_saved…` expects exit 3 | The manual says so, and the contents are still compared. But it accepts any flaw of Ann's dataset. It should demand "has changed since", and exit 0 while that dataset is unchanged |
| `lost_settings.rs` passes `--domain`, `--no-witness` and `--alone` | The command no longer guesses, and its refusals are tested. No node there is given a rack, so a domain taken from the name would still pass |
| `a_restore_brings_no_token_back` writes 0.7.0's tokens before the first start | Later ones now count as copies, which it checks |

| As strict, or stricter | Reason |
|---|---|
| `a_volume_that_cannot_have_a_snapshot…` | It demands the flaw and its cause, and then all that it did before under `read_live` |
| The TPM's expected failure | It demands exit 3, and still fails once the bug is gone |
| `guests_that_two_others_kept_waiting…` and the search of the audit record | Each demands more |
| Four tests on FUSE, `jobs/turns.rs`, the databases' `saved=`, and the fixtures of pushes and images | No assertion changed |
| `other-jobs-records-fill-memory`, `queued-job-loses-its-place` and `recovery-mixes-up-reused-numbers` | Their criteria stand, and a fix must pass as much or more |
| `spot-check-costs-a-night` | It is back, and waits for the check's open file |

Since cd39da08 a cluster is healthy only once its nodes have met, so tests that wait for health skip the time before that. That commit has no test of its own.
