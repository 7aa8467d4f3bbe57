# A snapshot of Btrfs with a nested subvolume was said to keep changing

**Found** by `a_subvolume_that_the_users_own_snapshot_lacks_is_named`, which failed in 12 of 12 runs. No release had the bug.

**How it showed.** A backup of a read-only snapshot exited 3, since the empty folder that stands for a nested subvolume "kept being renamed".

**Cause.** The walk had begun to ask the kernel for each folder's watch in every look. Btrfs makes such a folder anew for each lookup, with the present time, so it seemed changed, and no watch lasted to vouch for it.

**Fix.** Its first watch counts for good, since it can never hold a name.
