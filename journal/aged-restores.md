# Visiting each pack once

**The problem.** After hundreds of backups an image is a merge of as many thin streams. A restore fetched what the next 88 MiB needed of a pack, and came back for the rest. At 60 days it read each shard two to 2.4 times,
and a replay showed that reading each once would save 40 to 48% of the heads' time.

| Option | Verdict |
|---|---|
| Write the file by offset, in the order of the packs | Not built. A patch needs chunks of several packs before its bytes can be verified, so something must wait anyway. The target would get small random writes, and `dump` and qcow2 couldn't use it |
| End each visit at a shard's end, and keep the rest in memory | Not built. With a node down, rebuilding one shard reads all the others, so the unit must be the pack. That takes hundreds of megabytes |
| **Fetch all that is known to be wanted of the pack, and spool what lies beyond the window** | Chosen. The order of the output stays, so restores, archives and guests' disks all gain, and trees too |

The schedule hardly changed. It plans the same visits, and a later one finds its chunks in the spool, next to each other. The spool holds stored chunks, which are verified when they are used, so if it fills up, fails or lies, the nodes are asked again.
A first backup spools nothing, as each of its packs lies within a window. The schedule knows some 50,000 chunks ahead ([at first 13,000 on two cores](aged-guests.md)), and a pack that spans more is visited once for each such stretch.

## Figures

A dump of a guest's disk of 1 GiB at 8+3, after 168 backups that each changed 0.5% of it. The reads are the stretches of their volumes that the nodes read, counted with `strace`. Every dump was compared.

| The client's cores | Without a spool (4 runs) | First attempt (1) | As built (3) |
|---|---|---|---|
| Four | 4,754, 4,862, 4,984 and 6,582 | 4,638 | 2,773 to 2,782 |
| Two | 8,657, 8,712, 8,738 and 12,856 | 7,527 | 3,053 to 3,065 |

The nodes read about 1.95 GB either way, but 2.6 and 2.7 in the two highest runs, which is unexplained. The spool adds about a second of the client's processor time for each GiB.

The first attempt visited a pack once two windows were known. The schedule's own test didn't show that, as it learns of all batches at once. A visit now waits until the schedule is full, if its pack reaches beyond the window.

**Memory.** The spool took that dump from about 190 MiB to 257 on four cores, and on 32 cores a restore took 289 MiB even without it. Now only half a window stays in memory while the spool is in use, and a section of 4 MiB
counts as three batches. A dump then takes 102 MiB on two cores, 166 on four and 203 to 206 on 32, where a restore takes 229 to 233. Halving only how far a visit reaches gained little, as more visits then began early.

## The processor's part

Restores and dumps of 1 GiB of random data from six nodes at 4+2, with the client on four cores. The machine's load was above 60, so only the processor's seconds and the counts mean much. Three runs each.

| Change | Before | After |
|---|---|---|
| A restore has the disk begin on each 16 MiB | 2.3, 2.5 and 5.3 s | 1.7, 2.2 and 4.4 s. rustic, with a sync: 2.7, 3.3 and 3.4 s. `dd`: 1.1 to 1.5 s |
| `dump` widens its pipe, and passes whole chunks by its buffer | 18,000 sleeps | 3,200. Neither its time nor its 2.1 to 2.3 processor seconds showed a gain. rustic: 2.6 to 2.8 |
| The allocator keeps freed buffers of up to 4 MiB | 2.2 to 2.3 processor seconds, 166 MiB | 2.0 to 2.1, and 191 to 211 MiB. Not kept, as a restore of many files has no such room |

Decrypting in place was not built: zeroing is 3% of the profile, and the decryption is itself the only copy. Copies are 12 to 16%, most likely the three between the socket and a reply's buffer. The cipher and the hash, which are the floor, are 21%.
