# A killed `lvcreate` leaves a thin snapshot that LVM won't remove

Open.

**How it shows.** Each run fails with LVM's message that the pool already has the device, and that manual intervention may be required. The volume is thawed, and nothing is lost.

**Cause.** LVM sends the pool two messages: one makes the snapshot, and one raises the number of its transaction. If it is killed between them, each later command that changes the pool sends the first again, which the kernel refuses.

**Why it isn't mended.** Sending the second message ends it, and the manual has the commands. But LVM's reports would be the same if the pool had held a device with that number before, as after old metadata was restored. Removing
the snapshot would then delete that device. The pool's own metadata has the transaction in which each device was made, so reading that could tell the two apart. That wasn't built.

**Test.** `a_thin_snapshot_is_removed_only_by_hand_if_lvcreate_is_killed_as_it_tells_the_pool`, in the guest, expects the failure and then runs the manual's commands.
