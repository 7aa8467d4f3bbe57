# Collection filled the store while leaders were killed

**Found by** an independent check of a record under faults, by a model: 32 backups were refused with "the store is full" during a change from 1+2 to 3+3. Another
test by a model repeated it.

**How it showed.** Seven nodes of 300 MB held 880 MB at 1+2. The code was set to 3+3, `gc` ran in a loop, and the leader was killed and restarted again and again for 40 s.

| The pause before each kill | Most in use | Backups refused |
|---|---|---|
| No kills | 1,369 MB | 0 of 112 |
| 1.2 s | 1,293 MB | 0 of 92 |
| 0.5 s | 1,983 MB | 2 of 15 |
| 0.5 s, again | 1,912 MB | 0 of 157 |
| 0.5 s, with the fix, twice | 1,398 and 1,361 MB | 0 of 126 |

**Cause.** A batch gets a quarter of the free space, which counts each copy once. But a worker that is killed leaves its uncommitted copies on all nodes until its
lease runs out, and the next attempt copies the same chunks again. In the second run at 0.5 s, 49 attempts went on from the copying, and 67 writers were evicted. Use rose steadily, and fell in steps.

**Wrong guesses.** The change of the code only supplies much to copy, and first adds a fourth copy of everything, which is 280 MB here. Without `gc` nothing else grew. Nor did
the uploads of crashed backups, which are copied outside the batches only for a narrower code.

**Fix.** A restarted node closes its earlier life's writers as soon as it has caught up, and the nodes then remove their shards.

**A second bug, which the fix brought out.** The simulation's `garbage_is_freed_though_nodes_die_far_more_often_than_a_round_takes` then ended with no retired packs reported, though 4,230 were.
A round's totals reached its caller through the last word that each worker is told. The leader that finished this round was no worker of it. A coordinator now keeps the ending itself, and the same run,
with the same 67 faults, reports all 4,230.

**It came back.** With that fix, the outside check met the refusal again, for 44 backups within 15 s, while faults kept one round from ending for 150 s. Hosts had sent 591 MB, and 2.0 to 2.2 GB of 2.9
were in use. That run wasn't traced, but the simulation shows two causes.

| Cause | Fix |
|---|---|
| A batch's quarter of the free space counted the reserve, which backups can't use. On a small node that is a quarter of the disk, so one batch could take all that backups had left | A batch also takes at most a third of the backups' room |
| Copies that were committed after the last bookmark were made again by each attempt, without limit | An attempt that finds the batch's room halved takes the batch anew. The new plan relies on those copies |

**What is left.** A node that stays down leaves one step's copies for a lease. A batch has at least one pack, whose copies can take the very last room. It once got at least a thirty-second of the free space, which filled stores that were all but full.
Such a store now needs more batches, until it has room again or is full.

**Tests.** Both are in the simulation's `collection/resumption.rs`. `a_run_of_crashes_does_not_fill_the_store_with_copies` kills the leader again and again, after copies were committed and before the bookmark.
