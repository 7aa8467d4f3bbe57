# Backups kept other bytes after a rollback or a receive on ZFS

**Found by** an independent test of [the fix for read-only replicas](zfs-replica-keeps-old-bytes.md), by a model.

**How it showed.** A file was written through a mapping just before `zfs snapshot`. After a rollback to that snapshot, or a receive past it into a writable dataset, the next backup exited 0 with the other bytes.

**Cause.** Both versions have one ctime, and the dataset keeps its ids.

**Fix.** Both operations end in a *clone swap*, which the pool's history records. The transaction group of the dataset's last swap is now part of its volume's identity, so every file is read once after it.

Denying stamps to the files that changed in the hour before any existing snapshot would need no privilege. But it would read a bulk load again in every backup, for as long as the snapshot after it is kept.

**Cost.** One `zpool history -i` for each pool in each backup, which takes longer the longer the history is.

**Test.** `what_changes_without_a_timestamp_is_read_again` in `crates/cairn/tests/guest/zfs.rs`, and `the_last_swap_follows_its_dataset_through_renames`.

**Where the history can't be read,** a missing or refused command at first passed for a history without swaps. Without the pool's history, a backup sees only the mounted dataset. A rollback keeps its id and mount, and the file's inode, generation, size and times. So it gets the same answers as from a file that
nobody touched. Nor does `.zfs/snapshot` tell: it lists the same snapshot with or without a rollback to it, and one that brings the other bytes may be received later and destroyed at once. Only reading would tell, so every backup in a container on ZFS now reads everything, unless it has `--trust-timestamps`. As on a share, such a backup doesn't resume its reading. The test is `a_history_that_is_refused_or_missing_does_not_pass_for_one_without_swaps`.
