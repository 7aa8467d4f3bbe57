# A fill that runs beside backups

## The problem

After the loss of a site, a new cluster refused backups until the whole mirror had been copied, and all of it went through the admin's machine. For 400 TB at
10 Gbit/s that is 3.7 days without a backup. The floor for the first backup is to read the mirror's protections and its list of snapshots. The floor for
the copying is the mirror's own link, or the sum of the nodes'. Neither has been timed at a large size.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When is a snapshot listed? | Once it is whole. Then `latest` means an older snapshot or another job's, a listing lacks confirmed backups, and a recovery in the middle forgets what hadn't come | At the start, marked as unfilled. The ledger refuses to pin it for a reader, and gives it to a backup only as a distrusted parent, which hosts already handle |
| What has been copied? | A cursor, which allows only one order. Or asking the index, which needs no state: but a forged copy of a chunk, from a host or from the mirror, would keep the honest one out | The ids of the copied packs, in the catalog. At 25 million packs that is at least 200 MB on each voter, until the copying ends |
| What is copied for a snapshot? | Only its chunks. Each old pack would then be read twice, and in small pieces | The whole packs that it needs. Each is read once, though the newest snapshots wait for some older data |
| Which snapshots go first? | All, by age. That walks two million snapshots, or needs a mark that is shared between the nodes | The newest of each job. The others are whole when the last pack has come, and can be read from the mirror until then |
| Who drives it? | The leader. But it may not reach the mirror, and the check needs the admin's keys anyway | The admin's command. It hands one piece at a time to each node, and the node commits its own copies |

A chunk enters the index only with a durable pack, so P2 holds throughout. A tree that is present says nothing of its children (rule 6), so packs may come in any order.

## Measured

Six nodes were filled from a folder of 256 MiB, three times with each build. The admin's process read 256.5 MiB from files before, and now reads under 0.1 MiB.

## Pushes

A push is refused until the check has given a verdict, and not until it has passed. To wait for a pass would bring back [a mended bug](bugs/lock-stops-pushes-after-fill.md):
one damaged snapshot under a lock would leave all new backups without a second copy for the length of the lock.

## What it costs

- A host that backs up before its parent is whole reads everything, and what it uploads is stored twice until a collection.
- The newest trees, and the headers of their packs, are read from the mirror twice.
- The command holds the mirror's list of packs in memory. It still copies the snapshots' records itself, and whatever a second pass takes after damage.
- If the ledger is lost during the copying, its successor doesn't know which packs had come, and the rest goes by that second pass.

## Tests

`dev/sim/tests/sim/mirror/filling_beside_backups.rs` kills the command and the nodes at the fill's steps and at random times, with a bucket that fails. After each stop,
every snapshot must either restore or be refused, a new backup must restore, and the protections must be in force.
