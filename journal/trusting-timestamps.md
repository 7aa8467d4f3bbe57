# When a file system's word is taken

The first release believed every file system's timestamps but those of tmpfs, `/proc` and `/sys`. Three kinds of source then
restored stale bytes with exit 0: a reproducible image mounted in its predecessor's place, a file that one long `write` was still
filling on an overlay, and an overwrite whose ctime a crash lost. The list is now of what is believed, and it is asked when a stamp
is compared as well as when it is made, so wrong stamps in old snapshots of such file systems do no more harm.

## Images

Listing the kinds isn't enough. An overlay hides the kind beneath it, EROFS answers `FIEMAP` as ext4 does, and `mkfs.ext4 -d` builds
reproducible ext4. Two cheap witnesses cover these: an image's files have no birth time, and builders write whole seconds, which the
kernel does once in a billion. At first such stamps were never believed. A backup of `/usr` on a virtual machine then read 702 MB for 357 MB
of files, and would have each night, since its root had been built that way. An image can't be swapped while it is mounted, so they
are now believed for as long as the mount lasts.

## Writes in progress, without the lease

The lease told whether a file had a writer. It also made other programs' non-blocking `open` fail, and on an overlay it saw nothing.

| In its place | Verdict |
|---|---|
| Scan `/proc/*/fd` | Blind without root and in containers, and it costs more than a small backup |
| Stamp nothing that changed in the last hour | Simple, but a first backup of a fresh tree is then read twice, and once more the next night |
| Wait for the write, then clean the pages | Built. `SEEK_DATA` takes the inode's lock on ext4, Btrfs and F2FS, and every read takes it on XFS |

Pages are cleaned by `FIEMAP` with its sync flag. `sync_file_range` with its wait flags marks the file's write error as seen, so a
program that opens the file later and syncs it is told that all is well. Direct writes hold no lock on their way to the disk. They
do throw their pages out first, so a file that changed within 30 s, could be written directly and isn't all cached gets no stamp.

## A crash

`fdatasync` saves an overwrite and not its ctime. `xfs_io -c pwrite -c fdatasync -c shutdown` on ext4 shows it every time. No file
says afterwards that it was one of those, so the only sound answer is to read them all once.

| What marks a possible crash | Verdict |
|---|---|
| The mount id | Wrong: a systemd unit gets a new mount namespace, and new ids, at each start |
| The boot id alone | Misses a disk that dropped out and was mounted again |
| The boot id, and the inode of `/sys/fs/ext4/DEVICE` | Sound, but a disk or LVM snapshot that is mounted for each backup is read whole each night |
| Those, with a remount excused if the kernel's log covers the time and shows no failure or replay | Built |

Nothing that outlives a boot says whether the shutdown was clean, so **a clean restart costs one reading of the host**, and no upload.
Folding the mark into each stamp would have needed no new field, but would rewrite every tree after a restart. It is in the
snapshot's record instead. For a record of the first release, which has none, the host's uptime is compared with the snapshot's age.

## Holes

An idle, preallocated file was called changed because unwritten space is a hole to `SEEK_DATA` only until it is cached, so two reads
cut the same bytes differently. Deriving holes from the content would cure that, but loses small holes or makes many tiny chunks.
The second read now follows the first one's holes, and checks that they are still zeros. Content decides only where the file system
isn't believed, and for devices and pipes.

ZFS and F2FS weren't at hand. Their locks were read in `zfs_read` and `f2fs_seek_block`, and nothing was run on them.

## The page cache

`RWF_DONTCACHE` does just what is wanted, but needs Linux 6.14. Dropping all that was read would evict a database's hot pages. So
`mincore` notes what was cached before each section, and only the rest is dropped after it.

## The price

On a warm SSD this version is slower than the first, and these changes are one cause among several: each backup also asks the leader
about its jobs and about doubtful groups, and messages have a slower encoding that lets them grow. How the cost divides wasn't measured.

| On 32 idle cores | 0.1.0 | Now, from one run of two nights |
|---|---|---|
| The window of 2,000 hosts, one node, s | 1.17-1.55 | 1.40, 1.90 |
| The same at 4+2 | 1.61-2.14 | 1.86, 2.53 |
| The clients' processor time, one node, s | 22-27 | 29, 41 |
| A first backup of a copy of `/usr/share`, s | 0.58, 0.76 | 1.66 |
| The same, unchanged | | level |

In a profile of that first backup, asking which pages are cached took 5% of the processor time, and settling files 1.4%. The tree had
been synced for the profile. One that was just written is also written back file by file, which a lease used to spare it.

Since 0.5.0 no file that changed in the last five minutes gets a stamp, and nothing else is assumed of direct writes. See [the settle time](settle-time.md).
