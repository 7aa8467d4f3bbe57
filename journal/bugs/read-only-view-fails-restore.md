# A restore in place wrote through a read-only view

Found by an independent test of restores in place, by a model: 28 of 109 random restores with views went wrong, and all of those had a read-only one.

**How it showed.** With `/srv/www` bound read-only into a jail, everything came back, but with exit 1. With `--exclude`, a missing hard link came back as a copy, and a second run exited 0.

**Cause.** The restore set the time of the view's mount point. Or it restored the view as a folder of its own, whose names were then the first of each hard link.

**Fix.** A view that the target has mounted read-only is passed over, if its origin is being restored and the snapshot has nothing more under the view.

**Test.** `reading::views::a_view_that_is_mounted_read_only_is_restored_through_its_origin`.
