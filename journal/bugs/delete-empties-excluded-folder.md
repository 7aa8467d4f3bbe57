# `--delete` removed what the backup had left out

Also: `delete-below-left-out-mount`, `delete-takes-shrunken-large-file`, `delete-wipes-disk-mounted-later`, `delete-trusts-import`, `dumps-pass-for-real-folder`.

**Found by** an independent test of restores, by a model.

**How it showed.** `restore --delete` exited 0 after removing the rest of an excluded folder or a mount that held a named path, a file that had been too large and had since shrunk, a disk that was mounted after the backup, and whatever an import or a folder of dumps lacked.

**Cause.** The restore worked out what the backup had covered from the typed paths, the patterns, and the target's sizes and mounts at that moment.

**Fix.** The walk records each path that it leaves out other than by a pattern, and each mount that it enters (`Coverage`). Deleting asks that record, and is refused without one. A folder of dumps only leads to its files. The kernel's table of mounts shows a bind mount where `statx` can't, before Linux 5.8; that part has not run on such a kernel.

**Test.** `reading::covering`, and `reading::latest::a_folder_of_dumps_does_not_stand_for_the_real_one`.

**Cost.** No `--delete` from a snapshot of 0.3.0, an import or a dump. A record grows by up to 512 KiB before compression.

**Not chosen.** Listing every folder that has a marker: hosts have thousands, and the saved marker already says so. Only a marker that was itself left out is listed. Dropping the rule that spares a mount which the snapshot shows as empty: the target itself may be that mount.
