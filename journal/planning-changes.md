# Drains and changes of the code go through the planner

## How we knew

Ten scripted clusters of real processes were filled, drained and recoded as an operator would. Nine went wrong:

| What was done | What happened |
|---|---|
| A drain whose only free node was small | Accepted, since the others' room was only added up. It never ended, and couldn't be undone |
| `code set 1+2` at two thirds full | Accepted. Collection rewrote into the reserves, and no backup worked again |
| `code set 1+0`, and a drain that left a rack short | Accepted in silence |
| A small replacement, and then two large nodes | The slots stayed on the small node, since the balancer skips groups with a move under way |
| 1+2 to 4+2 during slow moves | `Recoding` ended at once, with the data at 3.1 times its size |
| 3+3 to 1+2, and then three drains | The last was refused for ever, because of the snapshots' records |
| A backup refused by a full cluster | Its empty group of 1+1 lowered `bears` for an hour |
| A large backup during slow moves | It wrote narrow packs into the new room, and then failed |
| One backup that was most of the store | A seventh node left one node 36 points from the mean |

## One forecast

`policy/forecast.rs` carries a drain out on a copy of the map, with the planners that will really do it, and looks at what each node then holds. A closed
formula was the other choice. It exists, for `status`, but it lets slots be split, and knows nothing of the one node that a slot can go to. A change of the
code does use the formula, since it makes new groups. It also counts the moment at which old groups have their new parity and nothing is rewritten yet.

The leader refuses what can't end. Asking is left to the command line, which runs the same function on the status, so no message or command had to change.

A script that lowers the redundancy needs `--yes` only if the data would no longer bear two nodes and a domain, and is warned otherwise. Always refusing is
simpler, but the manual's way to shrink, such as 3+3 to 1+2, would then stop working in scripts.

For 1,000 nodes of 36 disks and 8,000 groups, on four cores of a busy machine (`cargo test -p cairn-ledger --lib a_thousand -- --nocapture`, in the
development profile): 0.6 s to even out 100 new nodes, and 0.09 s for a drain and a change of the code together. Disks don't enter into a plan, since slots name nodes.

## Records on groups that are too wide

| Option | Against |
|---|---|
| Write each record again, under a job's writer | A recovery believes a record only if its object has the backup's own writer, and orders snapshots by that |
| Point the snapshot at another group, and let repair copy it | A node in both groups would hold one id under two headers |
| **Drop the group's last slots** | A recovery from the disks alone sees the old width in the headers, and may invent a node for the missing slot |

The first was the plan until we read the recovery. Slots are dropped only from groups that hold nothing but records, which the ledger has too.

## When recoding ends

A round that copied little was taken for the end, but a round without room copies nothing either. The ledger can't tell an old pack at 1+2 from a small one,
so the nodes are asked for the lengths. No round starts unless the whole code can be written, and a running one stops at the reserves.

## Waiting for room

The wait was five minutes, and a real node takes hours for a batch. Now it lasts while the takers' free space keeps changing. A backup also waits if it could only
write packs that take a tenth more space. With an eighth, 3+2 passed for 4+2, and a backup during slow moves took 1.7 times its size.

The leader hears that a node is full half a second after the writer does, and would grant a narrow group meanwhile. The first fix had every writer wait for that news.
It broke the test that a write goes round a full disk within a second, so now a writer waits only if going round would cost more than one slot.

## Large backups

A writer asked for new groups every eight packs, and the leader judged by reports that lag. Telling the client the limit would have needed a new field. Instead the
leader counts one more pack against a group that the writer already has, and a writer that has just been given new groups asks again soon. On nodes of real sizes
that is one more commit for a backup. The node furthest from the mean went from 36 points to 2.

## What the tests found

- After a cancelled drain the heirs went on copying, since a pass of repair works from a copy of the map. It now ends when a slot moves on.
- Seed 35 of the test with random changes lost a pack, though it empties a node only while `bears` allows. We first suspected a restore that raced a collection, but repair
  had marked the pack lost. A node that lacks only shards of moving slots counted as whole, even after it had been emptied, and what was written since the move began lay only
  on it. Such a node now asks whether the others have what it lacks. The seed no longer replays, so that this was its cause is an inference; a scripted test shows the fault.
- By reading: a slot of parity that moved before it was ever filled had a previous holder, and so counted toward `bears`. From level 3 the map says so.

## Known limits

- The forecast doesn't know what backups will add meanwhile, and says nothing of the ledger's voters.
- Groups that a running backup has been given don't move to even out the fill.
