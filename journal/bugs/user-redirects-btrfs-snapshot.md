# A user could have root read and delete another's subvolume

Also: `one-subvolume-fails-all`, `one-full-subvolume-fails-all-homes`, `leftover-snapshot-forgotten`, `renamed-folder-strands-btrfs-snapshot`, `unmounted-lvm-snapshot-saved-empty`.

**Found by** an independent test of the guards and of the file of jobs, by a model.

**How it showed.** A user renamed the snapshot in her subvolume and put a symlink there. Root saved her neighbour's files as hers, and deleted his live home. A locked or full subvolume failed the job for everyone. A snapshot whose path had changed, or whose volume wasn't mounted, lost its note and stayed. One of LVM that had been unmounted was saved as an empty folder.

**Cause.** A snapshot lay inside its own subvolume, and was made, read and removed by its path.

**Fix.** It lies in a folder that only root may enter, at the top of the mount. It is made, read and removed through open descriptors. After a crash it is looked for by name in the file system's own list, and the note stays until that file system, known by its id, shows that it is gone. A subvolume that can't have a snapshot is read live.

**Test.** `jobs::subvolumes`, and `jobs::volumes::a_snapshot_that_is_unmounted_is_not_taken_for_empty`.

**Cost.** Five descriptors for each snapshot, and the job needs `/proc`.

**What failed.** The first try left the snapshot of a locked subvolume behind, as it has the lock too.

**Not chosen.** Mounting the top of the file system to keep snapshots there: it needs the device, which a container may lack. Deleting by the id in `btrfs subvolume list`: a name with a line break can forge a line of that.
