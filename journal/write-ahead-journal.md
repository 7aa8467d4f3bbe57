# A journal on the SSD for backups' shards

## The problem

The target's worst hour gives each of 480 disks 14 GB. In five minutes that is 48 MB a second. On ext4 a sync costs a spinning disk about 40 ms, as much as 8 MB do.
[Lingering](node-writes.md) shares syncs only if hosts grant the time, and a host that keeps its two cores busy grants none. Nor does a backup's last pack, or its trees, delta or record.
So each sync covered two or three shards. The heads were 97% busy, and a quarter of their time moved data.

The wait matters as much. A host on two cores has two packs in flight, so 90 ms for each limits it to under 200 MB a second. The window is the slowest host's.

## Options

Only the last was built. The others' figures are calculated.

| Option | Verdict |
|---|---|
| Let every shard linger, or send all to a few disks | Batches of 16 MB give 66%, but each shard then takes 180 ms, which halves a host's rate |
| Admit more than 256 MiB of requests | It helps only while the disks are saturated, where they reached 55% already |
| Write zeros ahead, so that a sync needs no commit of the file system | Every byte is written twice, and an old copy of a volume no longer shows by its size |
| One journal for the node, from which shards are served until they are moved | Shards get a second home, which every read, removal and count must know |
| **A journal for each open volume, which only a start reads** | Chosen |

## The design

A batch goes to the volume's page cache and to the journal, and only the journal is synced. Reads, tables and removals see the volume as before. It is synced after 32 MiB or 2 s,
and before any table vouches for it. If that sync fails, the disk is loaded again, which replays the journal. If that fails too, the node [stores its shards anew](bugs/journal-that-cannot-be-replayed.md).

Only backups' shards are acknowledged this way. A rebuilt, moved or collected shard lets an older one be deleted, so it waits for its own disk. That also spares the SSD their bytes.
A node that loses its power and its SSD together thus lacks only its last seconds of new data. That is a node with old disks, which the promises allow for.

A disk goes without the journal for 16 batches whenever that was slower than the disk's last sync, so a slow SSD shouldn't cap twelve disks. No slow SSD was measured.

## Figures

`cairn-lab node-share --nodes 11 --code 8+3` sends one real node its own shards of the target's traffic, and reads all back. The machine was overloaded, the builds alternated, and each figure is a run.
**The SSD was a folder in memory,** so a real one adds its sync to the times.

| | Before | With the journal |
|---|---|---|
| At the target's pace (`--disks 2 --megabytes-a-second 96 --megabytes 700 --stored-megabytes 100`): percent of the heads' time that moves data | 25, 25, 25 | 68, 68, 72 |
| Percent busy | 97, 97, 97 | 35, 35, 33 |
| Seeks; flushes | 580-607; 562-564 | 96-108; 60-81 |
| A shard's median time, ms | 89, 90, 90 | 2, 2, 4 |
| The node's processor seconds for a GB of shards | 1.58, 1.50, 1.47 | 1.70, 1.86, 1.71 |
| Twelve saturated disks (`--slowdown 5 --megabytes 2400 --stored-megabytes 200`): percent that moves data; percent busy | 55; 98 | 68; 83 |
| Their rate, in MB a second at a fifth of real speed | 256 | 270 |

In proportion, a mean backup of 300 MB cost the cluster about 350 seeks and 330 flushes, and now costs 60 and 45. Saturated disks gained little rate, since they now idle a sixth of the time.
That wasn't traced. The admitted requests may gather at one disk.

## Power cuts

One real node had its disk and its SSD on ext4, and both were shut down without flushing (`EXT4_IOC_SHUTDOWN`) just after a backup, three times. Each time the volume lacked 28 MB, which the start replayed.
The last backup restored exactly, and `check --read-data` found nothing. The store's tests strike either disk before each change, with a power cut, a crash or a failed sync.

## What failed

The first build compared the journal with the fastest sync that the disk had ever made, and gained nothing. The benchmark's disks run at full speed while they are filled, and a controller's cache would do the same.

## The processor

Six nodes at 4+2 took in random data for 2.2 to 2.5 s a GB in 0.4.0, and for 2.3 to 2.5 now, without a journal (three backups each). So the rise from 3.4 to 3.7 that was seen earlier is within these runs' spread. The goal of 1.5 is missed.
The profile is led by copies: from the socket, within TLS and into the page cache, with the faults of new pages.

The scrub's 0.58 s a GB was that of a first lap, which also compares each pack's parity over the network. Later laps took 0.25 to 0.28, of which two fifths went on zeroing a new buffer for each read of 32 MiB.
With reads of 9 MiB, which fit the spare buffers, they take 0.12. A first lap still takes 0.6.
