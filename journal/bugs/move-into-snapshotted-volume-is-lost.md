# A file that moved into a snapshotted volume was left out

**Found by** an independent test of a host's backups, by a model.

**How it showed.** A job read a Btrfs from its snapshot, and a disk below it live. A file moved from that disk to the Btrfs before its turn. The job exited 0 without it.

**Cause.** The later looks searched only the snapshot, where it couldn't turn up. The same held between two volumes whose snapshots were made one after the other.

**Fix.** If a folder of one device has changed since the first snapshot, or lies on a server, the backup lists the live folders of the other volumes at its end. It names each file that was born there between
the snapshot and that change, has an mtime from before the snapshot, and is like no saved file in name, size and mtime. The job exits 3. At first the name didn't count, and an independent test, by a model, hid a move behind another part of the same archive.

| Option | Why not |
|---|---|
| Save the file | A database's folder would hold files of two instants |
| Name each live folder that has changed | A job with `/tmp` in it would exit 3 every night |
| Name every new file | The same, on any working server |
| List the live disks before the snapshot | It would catch copies too, but the database stays stopped for as long as a share takes to list |

**Cost.** One more listing of the volume's folders in such a job, and a false exit 3 if `tar` or `rsync` brings old files meanwhile.

**Still so.** A plain `cp` and `rm` leaves a file that looks like any new one. A copy over an existing file is missed too, and so is a move into a subvolume that is younger than the snapshot.

**Test.** `jobs::volumes::a_file_that_moves_from_a_live_disk_to_a_volume_after_its_snapshot_is_named`.
