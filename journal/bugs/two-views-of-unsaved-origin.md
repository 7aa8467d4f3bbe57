# A read-only view failed a restore, if the folder's own path wasn't in the backup

Found by an independent test of restores in place, by a model. It is what [an earlier fix](read-only-view-fails-restore.md) left.

**How it showed.** `/data/www` was bound at `/srv/www`, and read-only at `/srv/jail`, and only `/srv` was backed up. A restore in place exited 1. If the read-only one was mounted first,
the snapshot took it for the origin, and no file came back to either. The snapshot was whole.

**Cause.** The restore judged views from `/`, so both were views of a folder that it wasn't restoring. The backup picks an origin with no regard to `ro`.

**Fix.** The restore also judges views from the backed-up paths, and passes over a read-only mount if a writable path there shows the same folder. It doesn't leave a view empty
if the target has its origin read-only. The backup's choice stays, since older snapshots have it too, and a mount's mode may change after the backup.

**Test.** `reading::views::two_views_of_an_unsaved_folder_are_restored_through_the_writable_one`.
