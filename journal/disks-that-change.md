# Disks that change under a node

## The problem

Reproductions on real file systems showed four ways to lose confirmed data, and several wrong reports.

| What happened | Why |
|---|---|
| Backups were acknowledged into a deleted volume | An unlinked file takes writes and syncs. The only check was a look at the label twice a second |
| The same, after a swap for an older copy | The copy has the same label |
| Three seconds of read errors at a start left 1 MiB of 33 | The scan put zeros for what it couldn't read, and tidying freed all that wasn't listed. Compaction had a sibling: after a second failed read it moved zeros, and deleted the original |
| A restart forgot a leaving disk | Its note was deleted as soon as the path left the settings. That tidying also deleted the drafts of other notes |

## What was chosen

**The name is checked after the sync**, by device and inode. For closed volumes a *roll* holds each one's size, and the mount's id. Any
difference outdates the shelf for good, and the disk is loaded again. A reload already begins a new life and a recount, so no code
patches the catalog.

- Comparing the inodes of closed volumes was rejected: some FUSE and CIFS mounts renumber them.
- "At least as long" isn't enough, because zeros are written ahead: an older copy can be as long as the newer. So a volume is cut to
  its last record when it is closed, and sizes must be equal.
- Listing the folder at each look was rejected, since it grows with the disk. A look takes the newest volume, and 32 others in turn.
- An idle disk reopens its volume. A new one for each burst would make thousands of small volumes a day.

**What couldn't be read is kept**, as ranges in the catalog. Failing the load would let one bad sector take out 20 TB. Freezing the whole
volume would keep up to 32 GiB of garbage. Freeing the ranges once repair is done would be wrong at 1+0, where "done" includes "lost".
The cost is that a lasting bad sector in a volume's tail is scanned again at each start, with all that follows it.

**One state machine**, `Health`, judges a disk. A hang has two steps. After 20 s no request waits for the disk and its shards don't count,
so `healthy` stays true to its word. Only after 4 minutes does repair begin. The catalog of a disk that hung is still right, so it returns without a load.

**Plain folders.** The strict rule, a mount or a marker file, would break `cairn dev --disks` and every setup that names plain folders. So
naming is enough unless there is a sign of mounts: a note that one was there, or a sibling that is one. The notes have a second copy
beside `node.toml`, since a new `data/` was how they got lost. A node's first disk, named before it is mounted, is still taken; [node-writes.md](node-writes.md) says what happens at the mount.

**Btrfs** is told by its magic number, and gets short volumes and compaction. Collecting 160 MiB gave 162 MiB back.

**The medium.** `statx` tells whether `O_DIRECT` is honoured only from Linux 6.1, so the range is always dropped from the cache first.

## Left

The owner of `shelf/owner.rs` takes every new shard. Compaction still appends under the log's lock beside it, and `Berth` and `Turn`
still come before its queue. The simulated hang stops all of a process's blocking work, not one drive's.
