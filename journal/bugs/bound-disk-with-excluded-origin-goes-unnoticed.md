# A disk that was saved only through a bind mount could vanish unnoticed

Found by an independent test of backups, by a model. With `backup / --exclude /mnt` and a folder of `/mnt/disk` bound to `/var/www`, the
disk's absence gave exit 0, and its last copy expired.

**Cause.** A mount counted as a second view, whose going is no loss, if its origin lay below a named path. Excludes weren't considered. An
automounter's row passed too, though the walk mounts and saves what is behind it.

**Fix.** After the walk, a view passes only if the saved tree has at least half as many files and bytes at its origin. `autofs` holds data.

**Cost.** None where the two have the same listing, which is passed over by its id.

**Test.** `a_view_passes_only_if_its_origin_was_saved` in `host/series/src/tests/losing.rs`, and
`a_disk_that_is_saved_only_through_a_bind_mount_is_missed` in `cairn/tests/cluster/series/mounts.rs`.

Asking the filter was the other option. It would have missed markers, `-x` and unreadable origins. Equal totals aren't required, since a
live folder changes between its two readings.
