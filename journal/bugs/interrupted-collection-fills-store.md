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

**What is left.** A node that stays down leaves one step's copies for a lease. Copies that were committed after the last bookmark are made again, and the next round frees them.

**Still open.** With the fix, the outside check met the refusal again, for 44 backups within 15 s. The code had gone from 2+2 to 1+2, which takes half as much room again, and faults kept one
round from ending for 150 s. Hosts had sent 591 MB, and 2.0 to 2.2 GB of 2.9 were in use while nodes were emptied and killed several times a second. The likely cause is that
originals, copies and garbage all stay until a batch is retired, but that wasn't traced. It has no test, since it showed once and no smaller case is known.

**Test.** The fix has one in the simulation's `collection/resumption.rs`.
