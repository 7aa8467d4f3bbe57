# An erasure left the home in its jail, and exited with 0

Found by an independent test, by a model, before the feature was released.

**How it showed.** On a host with 7,500 bind mounts, the erased home could still be found in its jail after the purge. So could one whose jail was named as a path of the backup.

**Cause.** An erasure knew only the views in the record, which has room for 512 KiB of them, and counts no named path as one.

**Fix.** The scan also looks for the erased folders' listings elsewhere in the tree, names such a folder, and exits with 3. It doesn't erase it, since a folder that was handed to another customer looks the same.
A listing counts only if it names an inode of its own, so neither an empty folder does, nor one of hard links or mount points. A view that changed between the backup's two visits isn't found in that snapshot.

**Test.** `a_view_that_the_record_lacks_is_named`.
