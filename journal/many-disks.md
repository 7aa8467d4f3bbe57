# Many disks, and disks that fail

The target's nodes have 4 to 36 spinning disks, and a node could use one. It also never noticed that this disk had died: after an
ext4 shutdown, with every sync failing, or out of inodes, it stayed `up` and the cluster `healthy`. Both need the same thing, a disk
that can leave service while the process runs, so there is one mechanism. A node with one disk is the smallest case of it.

## Where disks are known

| Option | For | Against |
|---|---|---|
| Slots name disks in the ledger | Other nodes could rebuild a dead disk | 36 times the members, a new ledger format, and a commit for every swap |
| A table on the SSD of which disk has what | One lookup | It must agree with the disks after every crash and swap, and losing the SSD costs a scan anyway |
| **Ask each disk's shelf in turn** | Nothing to keep in step: a disk comes and goes with its shelf | A lookup costs one search for each disk, and a shard can be on two |

Only the last was built. The order of asking has since changed ([append-stream.md](append-stream.md)). Second copies are removed by repair alone, between passes. If
the sweeper removed one while repair replaced the other, both could go.

## Lives

Salvage believes a node that hasn't restarted when it says that it lacks a shard, and repair looks for uncommitted objects only at a
start. A disk lost by a running node breaks both. Rather than teach each about disks, every entry to or exit from service begins a
new life: the node stops being a witness for the writers so far, and its sweep and repair start over, as after a restart. The price
is a pass of repair for each change, hence the doubling wait before a failed disk is taken back.

## A failed disk is still read

The first plan dropped a failed disk's shelf. But like nodes run out of inodes on the same night, and that would have marked the
whole store lost with every byte intact. So its shards are reported as rotten: they don't count and are rebuilt, but they prove no
loss, and reads may use them. A node with no disk at all answers like one that is down.

A disk that works again is loaded afresh, since `fsck` may have removed files meanwhile. The old shelf must be gone first, or a
compaction that had hung would delete what the new one lists.

The same state closed an old hole. Records that a start couldn't sync used to be listed as if durable. They now count as rotten.

## Telling that a disk has failed

Counting failed requests misses an idle node, and a time limit on requests condemns a disk that is merely busy. So each disk's label
is read twice a second, from the cache, and an idle disk is made to write every 10 s. It hangs only if that write takes 20 s and no
shard is stored meanwhile.

An unmounted disk and a new one are both an empty folder. The node notes each path's mount point, and refuses a folder whose mount
point has moved up. It can't know this of a path that it has never seen mounted. A label names its cluster by the authority's
certificate: the ledger's id changes with a recovery, and anything kept on the SSD goes with the SSD.

One run on three real nodes, one of them with two ext4 loop devices that held 20 to 80 MiB:

| Fault | Shown by `status` after | `healthy` after |
|---|---|---|
| A disk added to `node.toml` | 1.4 s | 1.4 s |
| `EXT4_IOC_SHUTDOWN` | 2.8 s | 3.3 s |
| `fsfreeze`, while idle | 30.9 s | 31.5 s |
| Inodes used up | 2.7 s | 3.3 s |
| Thawed; inodes freed | 2.2 s; 2.4 s | the same |

In that run, bytes overwritten in the image beneath a warm page cache were found by `check --read-data`. It reads with `O_DIRECT`.
Dropping the cached pages first would also work, but would take away the good copy that repair can still use.

Wrong guess: a node whose disks had all failed gave up its slots after 30 s, also when it had started that way. A shelf of disks that
powers up a minute late would then have moved the whole node's data. Such a node now gets the 30 minutes of one that is down.

## Collection beside a full node

With one small node of six full, backups wrote 3+2, and collection was given the full node's reserve and so aimed at 4+2. It chose
every such pack, filled the reserve, and wrote the rest at 3+2 again, in every round. Now jobs go round up to `m` full nodes too, and
each batch spares the packs that it could widen only into a reserve. With 384 MiB live, the third `gc` in a row copies nothing.

## Known limits

- A node whose other disks have no room for a dead disk's shards stays `repairing` if no other node can take slots ([growth.md](growth.md)).
- Rebuilding a disk pulls `k` times its size through that node's link.
- Nothing moves shards off `data/store`. They go as data expires.
