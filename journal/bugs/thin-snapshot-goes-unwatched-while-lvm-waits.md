# A thin snapshot went unwatched while LVM waited

**Found by** an independent test of snapshots of volumes, by a model.

**How it showed.** Another command held the group's lock as a job ended. A slow writer filled the pool, and got an error.

**Cause.** The watch ended before the removal, which then waited for the lock.

**Fix.** A thin snapshot is given up right after its unmount, before any program of LVM runs. Watching on was rejected, since the removal frees the numbers that the watch acts on.

**Test.** `a_thin_snapshot_that_cannot_be_removed_takes_no_room`, in `crates/cairn/tests/guest/room.rs`.
