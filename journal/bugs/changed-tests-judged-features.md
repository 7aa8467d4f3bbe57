# Are the tests and promises as strict after the new features?

This is an independent review, by a model that wrote none of the changes. It read the changes from 3135ff71 to 9b94ae28, and d6aa7991, and ran nothing.
[An earlier reading](changed-tests-judged-0.7.md) covers what came before.

## Weaker, and not justified

| Change | Verdict | Smallest remedy |
|---|---|---|
| The tests of MariaDB's logs on another disk, and of an InnoDB table with `DATA DIRECTORY`, went with the recipe | The job must notice such files, and make dumps instead of a snapshot of the volume. No test has them beside a volume, so a base that lacks them would pass. The same goes for PostgreSQL's tablespaces | On a volume, put each elsewhere. Assert `!used_volume()`, and restore |
| The tests of a whole server's way back that fails or is killed went too | `db restore --folder` is tested only when it succeeds. The tests of kills and damage restore one database. The code ends with one rename, so no fault is suspected | Run `--all --folder` in those two tests. The folder must be whole or absent |
| Two tests of MariaDB have no successor: a partition that an Aria table gains during the job, and a server with no connection left | The first is close to the new test of replaced tables. The second guarded a watcher that is gone, but nothing shows how the job ends | Add the partition to that test's changes, and assert that the job names a full server |

## Weaker, but justified

| Change | Why |
|---|---|
| `bare_quorum.rs`, `a_voter_rejoins_five_seconds…` and Raft's `beside_absent_voters…` stop a voter in order where it used to crash beside killed ones | [That gain was withdrawn](../voters-seats.md), 0.6.0 lacked it too, and the known issue says so. Old disks, time limits and the checks of safety stand. Crashes beside absent voters are still drawn in Raft's storms, and now in `histories`. The issue's script shows only a frozen voter |
| The open bugs' scripts may take 40 minutes, up from 400 seconds | It only guards against hangs, as the same limit does for the Rust tests. A script that is ended gives no verdict, and fails. Its own waits are unchanged, but a slow control now passes |
| Store-node's `add_node` waits until the new node answers and counts as up | Three tests no longer drain towards a node that has yet to start. Their assertions stand, and the simulation's storms still drain straight after an addition. It came with a change for speed, and the journal doesn't say which test had failed |
| `vm::late_checks` has three guests instead of one | Short checks of one or two guests are no longer late, on purpose. The assertions are as exact. A difference that such a check finds is tested only without QEMU |
| `a_backup_of_dead_content…` allows one file of a bookmark | It must be the empty note of the round's end, which [the fix](finished-round-is-resumed.md) needs. Any other file still fails, and both restores are checked |
| A second server, or a table whose rows are elsewhere, no longer fails a database's job | The server is now saved. The table is named, with exit 3 |

## As strict, or stricter

| Change | Verdict |
|---|---|
| The audit's `verdict.rs` in d6aa7991 | Stricter, and confirmed. A short run is no longer excused from testing P5 |
| Raft's two tests of firewalls, and the storms' misleading refusals | The protocol is no longer told why a call failed, so a refusal is a lost call, which the storms draw. The check of progress now excuses fewer voters |
| `a_frozen_volume_is_followed…` expects `LateStart` instead of `Frozen` | Stricter. It still demands the change without a thaw, and now that the next backup goes by the journal |
| The scripts `finished-round-is-resumed` and `test-of-journal-keeps-volume-busy`, and the issue of a cancelled restore | Each has a test of its cause. The first runs in the simulation. The second uses a read-only volume, and doesn't unmount a frozen one |
| The recipes' known issues: a locked or damaged table, Aria's `DATA DIRECTORY`, a stalled upload, others' waits, and PostgreSQL's rewritten tables | Each fault is put to the new jobs, which must save the rest and keep no other customer waiting. A MariaDB dump still holds up its own database, as the manual says |
| The recipes' tests of odd values, settings, roles, replaced tables, torn transactions, and failed or killed restores of one database | They have successors. The largest row fell from 30 MB to 9 MB, but now meets the default limit on packets |
| The golden logs of level 7 | They were rewritten for new commands, as is allowed until that level is released |
| `.ci/run`, `scripts/planted-bugs`, the packages' tests, `following.rs`, `stacks.rs` and the simulation's `strain` | They only add checks |

## The promises, against 0.6.0 (5c107d33)

P1 to P8 are unchanged, and a voter that crashed counts again at least as soon as it did.

| Promise | Verdict |
|---|---|
| The lock | **Weaker** for the new snapshots of a database's log alone: a host that lies can destroy the last hour. It is justified by the size of the trash, and stated. The README's advice to set the lock, and the page on security, lack the exception |
| A backup may rely on rot that nobody has seen | The words are weaker, and the product isn't. [0.6.0 did the same](old-digest-vouches-for-rotten-copy.md), without the bound of ten minutes |
| The recipes for databases load back | The jobs replace that promise. The recipes of 0.6.0 still run as dumps, but have no guide or test |

The README still lists two bugs that are fixed: the cancelled restore, and the table that fails MariaDB's whole job.
