# RBD snapshots as bitmaps

This was built and then taken out again before any release. The entry describes it as it was.

QEMU keeps no lasting bitmap for a raw disk. So a guest on Ceph was read whole after each restart, and a stopped one failed its job, as
only libvirt could open its disks. Ceph already knows what has changed between two snapshots of an image.

## Which difference is exact

`rbd diff` asks each object for its snapshots. With `--whole-object` it reads only the image's maps. A script drew writes, discards, rollbacks,
shrinking and growing, and other people's snapshots, on plain images and clones of Ceph 16.2.15, and compared both with the bytes.

| Difference | Pairs of snapshots that lacked a change | An empty image of 4, 64 and 256 GiB |
|---|---|---|
| `--whole-object` | 28 of the 186 with a rollback, and none of the other 1,043 | 0.07, 0.06 and 0.12 s |
| **By asking each object** | None of 1,229 | 0.20, 1.2 and 4.7 s with 32 at once; 0.19, 1.7 and 6.3 s with Ceph's 10 |

Nothing in an image says that it was rolled back, so the maps aren't used for changes. The pairs leave out clones whose overlap with
their parent had changed. No object shows that, so the note has a digest of the parent and the overlap, with the size and the ids of the image and the snapshot.

**This is what still grows with the image:** about 70 µs of the client's processor time for each object of 4 MiB, which projects to 18 s for
a TiB. `rbd export-diff` pays the same. Asking only the objects that the maps name would need librbd, since `rbd diff` takes no range, and a
proof that the image had no older snapshot to go back to. Cairn runs `rbd` instead of loading that library, which a static build can't do.

## Reading

QEMU's storage daemon exports the snapshot, so the reader, the spot checks and the pools are those of any guest. The difference becomes a
bitmap by being written, as zeros, to a disk that stores nothing. A late spot check reads the parent's own RBD snapshot, and leaves the guest alone.
The daemon is asked to end before it is killed, since Ceph counts a vanished client as a watcher for half a minute.

## One moment

One snapshot is of one moment by itself. A freeze doesn't make several so, since swap and raw partitions go on writing. They are of one moment
if the guest has seen no write end meanwhile, which QEMU's counters show. So a frozen guest is tried without a pause, and any other is
paused first, because a wasted snapshot costs Ceph more than the pause costs the guest. Without a hypervisor, an image's lock shows a writer.

## Whose snapshots

A name holds the series and check digits, so every member knows the job's snapshots, and a lookalike stays. Each machine also records what it
has made before it makes that, for guests that leave the job. A member leaves those alone while the image is open, as the guest may only have moved.

A backup that is killed between its last read and hearing of its commit leaves two snapshots until the next one. Keeping only the older
would cost a whole reading whenever the commit had succeeded.

## Times

The image has 8 GiB, of which 1 GiB is random data. Ceph had one daemon in memory and Cairn one node, on a machine that was very busy.
The rival makes a snapshot, runs `rbd export-diff` into `/dev/null`, and removes the old snapshot. It neither hashes nor stores anything.

| Since the last backup, in three runs each | Ceph reports, and Cairn reads | Cairn | The rival |
|---|---|---|---|
| Nothing | 0 | 1.5 to 1.6 s | 0.6 to 1.0 s |
| 2,000 uneven writes of 4 KiB | 7.6 to 7.7 MB | 1.4 to 2.1 s | 0.8 to 1.1 s |
| Those, and 128 MiB in a row | 141 MB | 2.3 to 3.2 s | 1.1 to 1.4 s |
| The first backup, in one run | 1 GiB | 4.8 s | 1.6 s, for the export alone |

Cairn read exactly the bytes that Ceph reported, and 4 KiB as a check. Most of its fixed cost is the start of eight runs of `rbd`, against the rival's three.
Running four of the steps side by side showed no gain on that machine: one after another, the second row took 1.4 to 1.8 s in two runs, beside the rival's 0.8 to 0.9 s.
A ninth run, which asks for the image's features, was added after these figures were taken.

A restore to a new image took 2.1 to 2.4 s, and `rbd import` of the same raw file 3.2 to 5.4 s. A restore to a file took 1.2 to 1.6 s.
