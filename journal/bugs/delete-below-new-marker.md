# `--delete` judged only the folders that it was asked for

Scripts: `delete-below-new-marker`, `delete-path-inside-unseen-disk`, `delete-path-inside-mirror`,
`delete-forgets-excluded-marker`. Found by an independent test of restores, jobs and losses, by a model.

**How it showed.** `restore --delete` removed files that no snapshot had, and exited 0: in subfolders of a folder that
had since got a marker, with a `--path` inside a mirror or on a disk that the backup never saw, and where the restore's
`--exclude` matched a saved marker.

**Cause.** Each guard was applied only to a folder that was being pruned, and a live marker spared only that folder's
own names. The pruner got its steps after the restore's patterns had dropped the marker.

**Fix.** Every folder from the target down is judged. A live marker makes a gap, which ends at a named path. An unknown
mount or a store is passed down, and is named at the first folder that it protects. Stores and markers are also looked
for above the target. The backup records the mounts on the way to its paths. The pruner sees the steps that the restore
excludes.

**Test.** `reading::covering`: `all_below_a_new_marker_is_spared…`, `a_saved_marker_counts…`, `a_mount_above_the_path…`
and `a_path_or_target_inside_a_mirror_is_spared`.

A first version named every store above a path as a failure, also where nothing below it would have been deleted.

It also knew mounts by their paths alone, so it pruned another disk at such a path, or the folder beneath one that had gone.
The snapshot now records a hash of each mount's UUID, subvolume or share, and of the folder that it shows. `statfs` alone
won't do: XFS gives the device's number there. A refusal is named only where something would have been deleted, so a restore
onto a new, empty disk still exits 0. Tests: `another_disk_where_the_backup_saw_one…` and `another_folder_of_the_same_disk…`.
