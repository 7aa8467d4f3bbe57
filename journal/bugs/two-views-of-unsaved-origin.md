# A read-only view fails a restore, if the folder's own path isn't in the backup

Open. Found by an independent test of restores in place, by a model. It is what [an earlier fix](read-only-view-fails-restore.md) left.

**How it shows.** `/data/www` is bound at `/srv/www`, and read-only at `/srv/jail`, and only `/srv` is backed up. A restore in place exits 1. If the read-only one was mounted first,
the snapshot takes it for the origin, and no file comes back to either. The snapshot is whole.

**Cause.** The restore judges views from `/`, so both are views of a folder that it isn't restoring. The backup picks an origin with no regard to `ro`.

**Not built.** Judging views from the backed-up paths too, and preferring a writable origin.
