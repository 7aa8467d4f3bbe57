# Where a hypervisor's processor time goes

## The problem

The largest hypervisor [binds the window](where-the-windows-time-goes.md). The aim was to halve the sum of the job's and QEMU's processor time for a GB of lone blocks. **That aim is missed.** All figures are from a machine with a load of 25 to 200 on 32 cores.

`cairn-lab guests --guests 6 --filled 0.015 --written-mb 100 --used-mib 14400 --sample FILE` took its blocks from compiler libraries and PostgreSQL's tables. The job's profile, in percent:

| Compressing; expanding as a check | Hashes and ciphers | The relay; the NBD client | Layers and their cache | Parity, TLS and sending |
|---|---|---|---|---|
| 30; 11 | 10 | 7; 6 | About 10 | 7 |

So half of it is passes over the bytes that the format and its checks demand.

## QEMU

A client of a few lines read 30,000 lone blocks from a held disk in memory, under QEMU 7.2. Cells are QEMU's processor seconds a GB, in two runs.

| Connections | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| `aio=threads`, the default | 3.8, 7.0 | 9.5, 7.9 | 10.0, 6.5 | 10.2, 4.7 | 11.1, 10.1 |
| `aio=io_uring` | 4.2, 3.9 | 5.2, 3.0 | 4.2, 5.3 | 3.5, 3.3 | |

The guess was that each connection would add a request to every round of QEMU's main loop, and so share that round's cost. Eight did save an eighth of the ten system calls for a block, but none of its 1.6 context switches.
Half of the profile is waking the pool's threads and being woken by them. That is the guest's own setting, which a backup can't change. A read has no vector in NBD, and the mean gap of 146 blocks is too long to read across.

**Not built: reading the image beside QEMU.** It would remove nearly all of QEMU's time and the relay's. The scratch image says afterwards which blocks the guest may have overwritten, so it could be exact for a raw disk.
For qcow2 it would have to follow tables that QEMU is changing, and holds partly in its own memory.

## Compression

Cells are the seconds a GB to compress and expand chunks of seven lone blocks, and the size over that of 0.6.0's setting. Each is the best of five.

| | Compiler libraries | PostgreSQL | Source code |
|---|---|---|---|
| 0.6.0's level 3 | 5.0 | 7.9 | 6.0 |
| Level 1, as before | 4.0; 1.03 | 6.2; 1.00 | 5.2; 1.04 |
| The same with 56 blocks | 3.8; 1.02 | 5.6; 0.94 | 4.9; 0.94 |
| **Level 1 with a step of 2, and coded literals** | 3.6; 1.07 | 5.6; 1.01 | 5.1; 1.07 |
| With a step of 3 | 3.4; 1.12 | 5.4; 1.12 | 4.1; 1.11 |
| Level -1 | 3.2; 1.13 | 4.4; 1.20 | 3.5; 1.24 |

The goal allows a tenth more bytes, and only the chosen row keeps to it. Smaller hash tables saved no time.

## What else changed

| Change | What it gained |
|---|---|
| Scattered blocks are put together in the outbox itself | Their copies fell from 1.9% of the profile to 1.4% |
| The NBD client keeps its reads in a list, and looks at the clock only before it waits | Its own code fell from 2.0% to 0.9% |
| Small layers and lists are compressed without a table of codes | Not measured by itself |
| Scattered chunks aren't sought in the parent | Not measured. The search reads the parent's whole tree, which is small for these sparse disks |
| The scratch image is written without `qemu-img`, and one or two guests make short spot checks at once | In one trace, `qemu-img` took 38 ms of each hold. A lone idle guest is now held once, not twice |
| The relay gathers 384 KiB before it wakes the backup, and fits its pauses to QEMU's pace | See below |

The first scratch image had holes, and a test with a full disk showed that filling one fails the guest's write.

The relay's first two versions gained nothing. Both guessed from the length of the requests whether many replies would come. One was misled by a batch's last few requests, and the other gave up whenever QEMU stalled for 2 ms.
A trace then showed it passing single replies, with three context switches for each. It now reads the requests' lengths.

## Together

Three programs saved the same 600 MB, by turns, in three windows. The new one still had the relay's second version.

| | 0.6.0 | Before | After |
|---|---|---|---|
| The job's processor seconds | 13.0, 14.6, 12.6 | 9.1, 10.3, 10.4 | 9.0, 9.4, 10.1 |
| QEMU's | 5.5, 5.5, 5.4 | 5.1, 4.5, 4.7 | 4.3, 4.7, 4.8 |
| MB sent | 385, 390, 392 | 392, 397, 400 | 404, 409, 412 |

Later, at a load of 25 to 45, with the last relay and all other changes up to commit `4aeb89c6`:

| | Before | After |
|---|---|---|
| Seconds to the last commit | 5.9, 5.0, 5.7 | 4.9, 4.9, 5.1 |
| The job's processor seconds | 9.3, 9.2, 9.4 | 8.6, 8.0, 8.0 |
| QEMU's | 7.7, 7.5, 7.5 | 7.0, 6.8, 7.4 |

At that pace 40 GB would take 330 s, **which misses the goal of 280.** The two cores were three quarters busy, and the processor time alone projects to 275 s. The largest of six guests has two fifths of the changes and may have been read alone at the end, which wasn't traced.

An idle guest of 40 GB, with data in a 64th of it, took these seconds in its backups 18 to 38 (`--guests 1 --filled 0.015 --windows 0 --history 100 --one-node`). Its first two took as long. The run was stopped there, before its comparison.

| 0.6.0 | Before | After |
|---|---|---|
| 0.15 (0.13-0.20) | 0.27 (0.23-0.38) | 0.16 (0.13-0.30) |

These guests are young. An aged one also stores the rest of its worn chunks, and [that work has shrunk](sweeping-by-age.md).

## What is left

Each guest makes a layer and a chunk for every 28 kB. Sections of 32 MiB would save perhaps a tenth of the job's time, but their chunks would outlive more of their blocks.
