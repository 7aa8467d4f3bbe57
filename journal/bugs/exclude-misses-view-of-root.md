# `restore --delete --exclude` deleted what was excluded, where `/` is itself a view

Found by an independent test of restores in place, by a model.

**How it showed.** `/` was the Btrfs subvolume `@`, and the pool's top was mounted at `/mnt/pool`. A rollback of `/` spared `/srv/www/uploads`, and then pruned and overwrote
`/mnt/pool/@/srv/www/uploads`, with exit 0.

**Cause.** The table of mounts never calls a mount a view if it is at or above a named path, and `/` always is.

**Fix.** Every other path that leads to `/` counts as a view of it.

**Test.** `reading::views::what_is_excluded_is_safe_where_the_root_shows_inside_a_mount_of_its_pool`.

The snapshot doesn't record that pair, so a restore elsewhere writes the root's files under both paths, as `cp -a` would.
