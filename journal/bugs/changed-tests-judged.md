# Are the changed tests as strict?

This is an independent reading, by a model that wrote none of the changes. No test was run for it. The first sections cover the judges from 0.5.0 (c781f0e9) and the tests from dca39d48, both up to 5aca0d34.
[The last](#from-5aca0d34-to-58f5bb9d) covers the tests, judges and scripts from there to 58f5bb9d.

## The judges

| Change | Verdict |
|---|---|
| Audit: a command other than a backup may exit 3 with "half of the nodes or more don't answer" | **Less strict.** Its output is still judged, but nothing checks that so many nodes were away. A false warning passes. (Since this reading, it fails the run once the faults are over) |
| Audit: a snapshot that is to be erased may restore as either version, and its chunks aren't sought in the index | **Less strict** for those snapshots, which only the new load of erasures makes. After the erasure just the erased version passes |
| Audit: a refused date needs wrong clocks, and a short run must test three claims of the index | Stricter |
| Audit: nine new claims, and the error's code in a failure's text | Stricter, though a short run may miss five of the claims |
| Drill `minority` names a node as gone | As strict. A bare majority is now refused without that |
| Release check: sites, the default settle time, 20,000 seeds, the short lease, and every fault must occur | Stricter |
| Simulation: a recovery that is refused for too few nodes is repeated, with the stopped nodes named as gone | **Less strict.** A needless refusal passes. `minority.rs` allows the repeat only for a bare majority that lacks most voters. (Since this reading, the repeat elsewhere needs a bare majority or a witness too) |
| Simulation: the hold `lost-ledger` is allowed if most voters were absent, and demanded if no catalog was found | The old judge was [wrong](simulation-failed-sound-seeds.md). Elsewhere the hold is still forbidden |
| Simulation: a recovery ends through the product's own function, and leaves stray snapshots in the trash | As strict. Confirmed snapshots must still be whole |
| Simulation: the judge reads only replicas with the catalog | The old judge was wrong, since the others list no snapshots |
| Simulation: "can't reach the cluster" is excused only near a fault; failing disks beneath journals, read-only disks, worn packs and stacked patches are added | Stricter. The new draws change what an old seed does |
| `dev/open-bugs/run` tries a script six times, and `# Racy` excuses nothing | Stricter, as each bug must show. **Less strict** for a script that breaks or misses its bug only sometimes |

## Tests that ask less

| Test | What it no longer asks |
|---|---|
| The script `unread-header-frees-host-of-usage` | It was deleted, and no test took its place |
| The script `merge-charges-purged-data` | Its successor tests the ledger's charges alone, with no real merge or backup |
| The scripts `old-image-lets-replaced-ledger-confirm`, `rest-of-lost-pack-gets-no-parity` and `restarts-put-off-rebuilding-dead-node` | Their successors run in the simulation, without real processes |
| `an_undo_knows_the_modes_that_tasks_leave` | Its restore is killed midway, so it no longer undoes a finished one with these modes |
| `a_file_is_read_once_for_all_its_names_unless_it_changes_in_between` | The changed file may be read four times, up from two. In return every name must have its newest bytes |
| `a_running_backups_parent_does_not_expire` | The overlapping run expires one backup later, as its fix intends |
| The test of the spot check's cycle | A backup's share grows with the gap, where it was under a 64th. In return the cycle is always 28 days, down from 224 for nightly backups |
| `a_seal_outlasts_a_restart_and_a_stopped_recovery_goes_on_without_anew`, `a_recovery_with_every_voter_behind_a_cut_holds_everything_also_after_the_merge` | They name a node as gone. A new test demands the refusal without that |

All but the first follow from an intended change or a move to Rust, and none seems to hide a fault. The other deleted scripts have Rust tests with real processes.
The other changed tests are as strict or stricter, or assert a changed behaviour as exactly as the old one. Waits for a state replaced most sleeps, and one MariaDB test was merged into another.

## Earlier changes

| Change | Verdict |
|---|---|
| [Closed packs](any-host-fetches-any-pack.md): the expected failure asked that any pack be closed to a host with no chunk in it. Its successor asks that only of trees | **Less strict, and only half a fix.** Any host can still fetch the encrypted bytes, ids and sizes of others' data. The old test asked for more than 0.4.0's manual promised, and the manual still states this limit, so no broken promise is hidden. Trees from below level 5 have an expected failure of their own |
| `a_round_slows_down_only_beside_more_backups_than_nodes_and_still_ends` (45ee4371) | **Less strict for one seed,** whose least ratio fell from 1.5 or 2 to 1. The old ratios hold for the sum of 20 seeds, and each seed must pace exactly when over three backups run. The old test also measured the network's jitter. Missing or generally weaker pacing still fails |
| `a_host_that_reaches_the_successor_has_no_backup_confirmed_by_the_old_majority` (45ee4371) | The old test was wrong, and the new one is stricter. The backup must fail on ten seeds, "has halted" counts only if the ledger has halted, and one seed must leave it running |
| `a_delta_is_fetched_only_once_a_lookup_meets_its_claims` (e804693f) | The old test was wrong. A server that hears of its range and a writer together must fetch that writer's deltas. The simulated second comes before the test's work, and no assertion changed |

## From 5aca0d34 to 58f5bb9d

These ask less. None was changed to pass over lost data or a wrong answer.

| Test | What it no longer asks |
|---|---|
| The script `scratch-folders-fail-every-backup` | It was deleted because it missed its bug on a busy machine. **The bug is open, and no test shows it.** The known issues name it, beside a test that shows only a share's false flaw |
| `a_bucket_that_has_overshot_its_quota_loses_only_what_it_no_longer_lists` | A purge needn't free such a bucket, since [that fix was undone](deposed-purge-removes-needed-pack.md). The script `overshot-mirror-keeps-undated-packs` shows the open bug |
| `libvirts_job_ends_with_cairns_backup_and_with_no_other` | The backup no longer connects during the abort. That avoids [a hang of QEMU's](libvirts-job-ends-between-two-questions.md), which the known issues name and no test shows |
| `what_a_failed_push_sent_under_a_shorter_retention_is_locked_by_the_next` | Its push waits for a healthy cluster after the restart. The assertion is the same. No reason is recorded, so a fault of an earlier push isn't ruled out |
| `a_read_that_hangs_in_compaction_fails_its_disk_and_holds_up_no_collection` | It tries until a read hangs, and ignores how the other tries' collections end. Once one hangs, it asks the same |
| The simulation's recovery | It follows any advice to name `all-others` as gone, so needless advice passes |
| The script `save-by-rename-is-replaced-on-share` | It forced the bad moment. Its successor races for it 200 times, and could miss it |
| The scripts `changing-paths-restart-first-backup`, `loss-outlasts-covering-mounts`, `machine-off-at-its-turn-skips-days`, `paused-nbd-clients-hold-up-large-read` and `undelete-revives-accepted-loss` | Their successors are unit tests or run in the simulation, without real processes |

The other eight deleted scripts have Rust tests with real processes. That of `cached-host-misses-filled-cluster` writes the stale cache itself, without a fill.

| Other changes | Verdict |
|---|---|
| The audit's last listing may not warn of absent nodes, and the simulation repeats a recovery only for a bare majority or with a witness | Stricter |
| Former expected failures must now pass, and the tests of the timetable, hard links, S3's 404, remnants, images, old ledgers and a failed `after` ask more | Stricter |
| Two tests of imports keep one more snapshot, an erasure after a recovery exits 3, a locked cluster with a rejected pack is healthy, and four tests of recovery name `all-others` | As strict. Each asserts an intended change exactly |
| The test of doubted traps covers only subshells | As strict. A new test demands that the other traps hide nothing |
| The scripts `stale-guest-is-latest-after-overlap` and `write-to-replaced-file-is-lost-on-share` have narrower triggers | As strict. They show what is left of their bugs, and Rust tests cover the fixed parts |
| `level6.log` was recorded again | Level 6 is unreleased. Each command's outcome and the older levels' logs are unchanged |
