# Walking a source that is in no cache

An unchanged backup of a cold disk took as long as `find`, and as every peer. On ext4, a tree of 187,000 names in 23,800 folders (the
shape of a Debian `/usr` and a Cargo registry, freshly copied) costs one request for each folder's block, and one for each block of
16 inodes. The kernel reads inodes ahead, but as separate requests that are merged only afterwards, and a cgroup's limit counts them before that.

| Way, on ext4 | Reads | Merged into those | Verdict |
|---|---|---|---|
| `find -size` | 25,460 | 10,707 | |
| `open_by_handle_at` on every inode, in order | 24,580 | 10,997 | No gain. For a folder, the kernel reads its block and its parent's to link it into the tree |
| The same on files alone | 745 | 10,996 | What was hoped for, but a change of a folder is then missed |
| Read the device ahead, 128 KiB around the blocks that the walk is about to want | 3,284 | not counted | Built |

The handles were tried in a script, and that was enough to drop them. **A change journal wasn't built.** `fanotify` needs a program that
runs all day and loses events at each restart, and it doesn't see writes through `mmap`, so it could only be a hint beside a full walk.

ext4 keeps folders' blocks together at the start of each set of groups, and caches them as pages of the block device. `FIEMAP` on a folder
says where its blocks are without reading them, and the group descriptors say where an inode is. So the backup advises the kernel to
fetch those stretches of the device. The walk itself is unchanged, which is why this can't miss anything. At 1,000 operations a second it took
4.6 s against the first release's 36.2 (`cairn-lab cold-walk`, one run on a busy machine), for the same 148 MB.

On an old file system, folders may lie alone among files. A window is therefore fetched only when a second block in it is wanted. No aged
file system was measured. All of this starts only once the process has had the disk read, so a warm walk pays one system call for 16 folders.
It needs the right to read the device, which root has.

## XFS

XFS has a cache of its own, so the device's doesn't help. The same tree takes 10,439 reads, with `find` and with either release. Those
weren't slowed by the benchmark's limit, for a reason that wasn't found, so only the count means anything. `xfs_io -c bulkstat` gets every inode in 2,946 reads,
or 5,874 before merging. Using that means trusting a table of all inodes for a folder whose ctime hasn't moved, in memory that grows with the
file system and not with the backup. It wasn't built, and the goal is missed on XFS.
