# An account stayed open after its home was cloned anew

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** A home was deleted, and made again for the next customer as a Btrfs snapshot of the same skeleton. The former customer's token downloaded the new one's files.

**Cause.** Clones share their inode and their time of birth.

**Fix.** An account also records the folder's handle on Btrfs, which has the subvolume's id, and the dataset's id on ZFS. An account of 0.5.0 gets these when it is registered again.

**Still so** for a home that is a whole cloned block device.

**Test.** `a_home_that_is_cloned_anew_from_the_same_skeleton_closes_its_account`. ZFS has none.
