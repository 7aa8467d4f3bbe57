# Three guests at a time

**The third lane was taken out again,** since it [passed the limits](bugs/speed-work-passed-its-limits.md) on memory and scratch space. Commit `348ce57b` has it. The shared tab and the short slices stay.
It can return once all lanes share one window of uploads, and a guest without scratch space waits.

## The problem

A job of 200 guests [took 274 s](where-the-windows-time-goes.md#on-an-idle-machine) for 420 processor seconds, so its two cores were idle for a quarter of the time. The bug fixes since had cost no processor time that showed:
the job still took 10.4 processor seconds a GB, and sent 7% more than 0.7.0, which took 16.5.

All figures are from `cairn-lab guests`, with the job on two cores, and the QEMUs and eleven nodes on three others. The machine had a load of 50 to 290 on 32 cores, and the same run varied by a third.

Sixteen guests with 960 MB of lone blocks spent their time in the two lanes like this, in percent:

| Opening the writer | Holding the guest | Mapping | Waiting for QEMU's replies | Prints | Waiting for the cores to take a batch | Releasing |
|---|---|---|---|---|---|---|
| 2 | 10 | 7 | **72** | 2 | 1 | 4 |

So a lane got 90 MB a second from its QEMU, which is about what one core takes. The guess had been that starts and commits left the cores idle.

## What was built

| Change | Why |
|---|---|
| Three guests read, and a fourth sends its last packs | Two QEMUs can't keep two cores busy. Four lanes took 5.9 and 6.1 s where three took 6.1 and 6.5, but 177 to 192 MiB where three took 145 to 164 |
| All guests pay for their reading from one tab | Each lane had a fixed share of `--limit-read`. A third of it would have slowed every guest that is read alone, and each first backup beside idle guests |
| The relay and the scan ask for slices of 0.2 ms | QEMU's socket holds a millisecond of replies, and a thread that compresses keeps its core for longer. Linux heeds this from 6.12 on, and gives the thread no larger share |

Under `--limit-upload` two guests read, as before. That limit is still divided, and it leaves the cores time to spare.

Five variants saved the same 840 MB of twelve guests, by turns, in four windows. The processor seconds drifted between 8.3 and 11.6 with the machine's load, so the second row divides by them. Its floor is 0.5.

| | Two lanes | With short slices | Three lanes | With a short slice for the relay | And for the scan |
|---|---|---|---|---|---|
| Seconds to the last commit | 7.2, 9.2, 7.1, 10.1 | 7.0, 8.0, 7.2, 8.8 | 6.5, 10.1, 5.8, 5.6 | 7.1, 8.9, 6.6, 5.3 | 5.5, 7.3, 6.7, 5.8 |
| Over the job's processor seconds, the mean | 0.90 | 0.82 | 0.73 | 0.66 | 0.65 |
| The highest peak, MiB | 115 | 122 | 169 | 154 | 173 |

Other programs ran on the same cores at a low priority, so an idle machine may gain less from the slices. The last column also had the change to small layers below.

**The cost** is memory, a third guest's scratch space, and holds that last up to a fifth longer. With all nodes paused for four fifths of the time, so that every buffer filled, the peak rose from 142 to 172 MiB.

## Together

The program as it was and the one with all three changes then took turns. Other work shared their cores. Each pair is one window, in seconds to the last commit.

| | 24 guests with 2.4 GB | The same, on a busy disk | 16 guests with 1.1 GB |
|---|---|---|---|
| Before | 19.2 | 26.3 | 14.1, 12.4 |
| After | 17.6 | 19.1 | 12.0, 10.2; a second copy of the same program took 13.1, 11.2 |

That is a gain of 7 to 27%. It would take the slower machines' 8.6 minutes to about seven, **which still misses the goal of five.** Their processor time alone is 4.7 minutes. 200 guests weren't run.

The busy disk showed a cost of the bug fixes after all: [each guest's lane waited for a sync](bugs/scratch-sync-holds-guests.md). These figures are from before that was mended.

## The job's processor time

It is unchanged. These are its shares, in percent:

| Compressing; expanding as a check | Hashes | The relay; the NBD client | Sending | Ciphers | All else, none over 1% |
|---|---|---|---|---|---|
| 31; 12 | 8 | 7; 5 | 7 | 3 | 27 |

- **Thirteen other settings of zstd** varied the shortest match, the step, the hash table and the coding of literals. Those that keep to a tenth more bytes than 0.6.0 were all within the noise of the present one.
- **Storing small layers uncompressed** sent the same bytes, but saved too little to measure. It was tried, and not kept.
- **Taking the relay out** would save 6% at most. It is what keeps a paused backup from stopping its guest.

## Not built: letting QEMU gather the blocks

NBD has no vector in a read, but qcow2 is one. An image with clusters of 4 KiB, whose tables point at the wanted blocks and whose file is the held view, shows those blocks back to back.
Its header and tables lie in an overlay on the view, past the disk's end. Every byte still comes through the view, so it is as exact as an ordinary read.

A script read 49,152 lone blocks from a held disk in memory, under QEMU 7.2. It is in the history, as `dev/lab/gathered-reads`. Cells are seconds a GB, in two runs each with `aio=threads` and `aio=io_uring`.

| | The time | QEMU's processor | The client's |
|---|---|---|---|
| A request for each block | 4.9-6.9 | 6.4-8.4 | 1.0-1.3 |
| Two requests of 1 MiB at a time, which keep as many reads in flight | 2.5-4.1 | 4.3-4.9 | 0.3-0.4 |

So it would save two fifths of QEMU's time and about a tenth of the job's, and two lanes would be enough again. **It is the largest gain that is left.**
But it adds two nodes and an export to every busy guest. Such nodes have [crashed QEMU](io-threads.md), libvirt can't end its backup cleanly beneath them, and AppArmor keeps their file from QEMU unless it lies in the guest's own folder.
A pause would also wait for 256 reads, where it now waits for one. That needs the same long tests as the stage had.
