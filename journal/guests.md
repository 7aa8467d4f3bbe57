# Holding a virtual machine for its backup

## The problem

Hypervisors set the backup window. Release 0.4.0 read each changed image whole, which is about 100 times the change, and a running guest's image came out torn.
The floor is the blocks of 4 KiB that the guest wrote. QEMU can mark those in a dirty bitmap, and can show a disk as it was at one moment while the guest goes on writing.

## One rule for bitmaps

QEMU's usual sequence swaps the bitmaps in the transaction that takes the moment. libvirt sends that transaction itself, so Cairn couldn't add to it.
It needn't: **the new bitmap begins before the moment, and the old one is copied after it.** Each then marks at worst a few writes too many, and one piece of code serves both ways in.

| Under libvirt | Marks | Other effects |
|---|---|---|
| Its checkpoints | 64 KiB, so sixteen times a lone write of 4 KiB | They need qcow2, and their records outlive a bitmap that QEMU has lost |
| Everything through its passage to the monitor | 4 KiB | libvirt wouldn't label the scratch images, or know that the guest is busy |
| **Its full backup without a checkpoint, with Cairn's bitmaps and exports through that passage** | 4 KiB, also on raw disks | The guest is logged as tainted |

Only the last was built. A bitmap's name has its series' id, so that two jobs, or two clusters, don't remove each other's.
A snapshot also notes a digest of the disk's path, size and backing files. libvirt gives an external snapshot's new image an empty bitmap of the same name, which only that digest exposes.

## Who thaws the guest

A watchdog beside the backup couldn't connect to a monitor that a paused backup still holds. So a second process does everything to the guest, and the backup only reads NBD. The end of their socket is the signal to undo it all.

A first draft insisted on each thaw for ten minutes before it went on, at three places. A customer controls the agent, so one guest could have held up the job for half an hour, and an agent that was removed would have failed every later backup.
Now a failed thaw never holds up the backup. The keeper goes on trying beside it and after it.
A slow test showed another trap: libvirt waits 30 s before it refuses a second job, and the guest would have been frozen for that long. Cairn now asks first.

## A full scratch disk

| Option | Verdict |
|---|---|
| `on-cbw-error` of `blockdev-backup` | It came with QEMU 10.1, and libvirt 9.0 doesn't pass it on |
| Insert the `copy-before-write` filter by hand | It isn't one step for several disks, and changes the graph behind libvirt's back |
| Watch the free space | Another program can fill the disk between two looks. The test of a full disk fails without the reserve |
| **Reserve 1 GiB past each image's end, and watch** | Chosen. qcow2 grows at its end, so the guest's writes land in the reserve |

The reserve brought [a bug of its own](bugs/paused-guest-keeps-scratch-room.md).

## Stopped guests

Starting the guest paused, or opening its images for writing, would make its owner's start fail for as long as the backup runs. So the images are read without a lock, and the backup fails if their timestamps move or the guest starts.
Equal timestamps also show that nothing has changed since the parent, which covers raw images. The export then has an empty bitmap. Making that by merging an empty list crashed QEMU 7.2's storage daemon.

## Figures

These are from an earlier `cairn-lab guests`, through QMP, with disks of 40 GiB, an optimised build on two cores and one node. The machine was busy. Each row is one run, with three windows after the first, and the last window was restored and compared.

| Guests | Window | Written | Read | Sent | Processor | Time | Peak of the largest process |
|---|---|---|---|---|---|---|---|
| 20, with 16 MiB each | First | | 335.5 MB | 337.2 MB | 2.4 s | 2.8 s | 111 MiB |
| | Later | 41.0 MB | 41.0 MB | 41.2-42.4 MB | 0.86-0.99 s | 1.2 s | 44-50 MiB |
| 3, with 200 MiB each | First | | 629.1 MB | 632.2 MB | 2.6 s | 2.4 s | 141 MiB |
| | Later | 49.2 MB | 49.2 MB | 49.5-49.8 MB | 0.34-0.43 s | 0.3-1.5 s | 82-98 MiB |
| 1, idle | Later | 0 | 0 | Under 0.05 MB | 0.04 s | 0.13-0.20 s | 31 MiB |

Four guests with 300 MiB each peaked at 153 MiB in their first window. Three guests at once weren't tried.

Through libvirt each step was a run of `virsh`. Now one interactive `virsh` takes them all, between two marks that it echoes. An idle guest without an agent went from 0.45-0.46 s of processor time to 0.07-0.08,
and from 1.1-1.3 s to 0.33-0.74 on a busy machine (three runs each). libvirt's C library would have tied every host to it, and its wire protocol isn't public.

## The largest hypervisor

It has 200 guests, each with 30 GB of data and 200 MB of lone changed blocks. Reading the changes at 500 MB/s takes 80 s, and with the spot check 152 s. The goal is 300 s.

The first projection, 330 s before spot checks, came from a run whose writes were 44 times as dense. That benchmark also kept its scratch images in the temporary folder. On a tmpfs, reserving and freeing their room
took over half of the processor time in a profile. The guests are now clones of a template that repeats its data, so they have their real size.

These are from `cairn-lab guests --guests 2 --data-mib N`, on two cores, without link-time optimisation and before the change below. Cells are the median and the range of three windows, of which the last was compared with the images.

| MiB of data each | The machine's load | Written; checked, MB | Seconds | Cairn's processor | QEMU's | Peak, MiB |
|---|---|---|---|---|---|---|
| 1,800 | 23 | 25; 0 | 0.18 (0.16-0.21) | 0.24 | 0.15 | 98 |
| 7,200 | 24 | 101; 125 | 0.53 (0.48-0.56) | 0.88 | 0.58 | 147 |
| **28,800** | 22 | 403; 442 | **1.69** (1.58-1.73) | 3.10 | 2.27 | 152 |
| The line through the first two rows predicts | | | 1.93 | 3.44 | 2.30 | |
| 7,200, with eight guests | 60 | 403; 501 | 4.4 (2.3-4.5) | 4.18 | 3.37 | 150 |
| 28,800, with `--coded --compressible` | 90 | 403; 425 | 4.9 (3.8-6.4) | 5.90 | 3.05 | 161 |

So the line is 14% too high, and 200 such guests project to 169 s with random data and one node. **At 8+3 with data that compresses, the processor time alone projects to 295 s on two cores,** and the overloaded machine's clock to 490 s.
The images lay in memory, QEMU ran on other cores, and there was neither libvirt nor an agent. Each of those would add to it.

In that last case zstd takes about a third, page faults and `munmap` 13%, receiving from sockets 10% and hashing 10%. QEMU's profile is flat, and most of its top is waking threads.
Two guests at once already keep both cores 90% busy, so three weren't tried.

| Change | Gain | Verdict |
|---|---|---|
| Reuse the buffers that NBD reads into | 0.81-0.88 s of the processor for 0.84-0.97, while it checked 30% less, and up to 20 MiB more | Dropped |
| **Each series has its own turns in the spot check** | Disks of one size all had the same turns. Of 168 windows, the worst checked 29 stripes of each guest's data, where the mean is 18.3. Among 200 guests that now evens out: the worst window reads about 78 GB in place of 101 (calculated) | [Set aside](speed-work-set-aside.md) |

## Reading and booting from a backup

`cairn-lab image-reads --guest --nodes 6` gave 9,000 (8,600-9,200) random reads a second with everything on four cores, and 18,500 (16,800-19,000) with the mount alone on them. A lone read took 0.63 and 0.92 ms.
An emulated Linux booted from `serve-nbd` in 0.87, 1.06 and 1.03 times its local 16 to 20 s (`boot-from-export`). Emulation slows the guest and not its disk, so the ratio would be higher under KVM.

## Guests that move

A series is named by its host's first key, and its trees are closed to other hosts ([host-identity.md](host-identity.md)). At first, grouped hypervisors shared one credential, so none could be revoked alone.

| Option | Verdict |
|---|---|
| A group of hosts that may open each other's series | Every check of a pack's, a pin's or a snapshot's host would need the group, and so would quotas and retention. They would still have to share a key |
| Hand a series over at each migration | Its trees would be written again under the other key, and the disks read whole |
| **One host with members, each with a certificate of its own** | Chosen. Only admission changes. Records name the host's own number, so recoveries and mirrors read them as before |

A member's number is random, so that two sides of a split don't issue the same. Records and labels keep the real machine, and only the choice of series ignores it.
So a hypervisor that can't list its guests marks as failed only those that it saved last. A guest without a UUID doesn't follow, since two hypervisors may each have a `test`.
