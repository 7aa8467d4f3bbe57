# An XFS that failed after a remount was sealed

**Found by** an independent test of the known issues, by a model.

**How it showed.** It was remounted read-only and writable, took an overwrite, and failed during the shutdown. The next backup kept the old bytes.

**Cause.** Its log still ended with the remount's record of an unmount.

**Fix.** An XFS whose log looks unmounted while it is mounted isn't sealed.

**Test.** `only_volumes_that_were_unmounted_cleanly_and_left_alone_keep_their_stamps`, in `crates/cairn/tests/guest/record/seals.rs`.
