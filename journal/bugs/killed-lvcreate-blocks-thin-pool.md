# A killed `lvcreate` leaves a thin snapshot that LVM won't remove

**Found by** an independent test of volume snapshots, by a model.

**How it shows.** Each run fails with LVM's message that the pool already has the device, and that manual intervention may be required. The volume is thawed, and nothing is lost.

**Cause.** LVM sends the pool two messages: one makes the snapshot, and one raises the number of its transaction. If it is killed between them, each later command that changes the pool sends the first again, which the kernel refuses.

**Fix.** If the removal fails, Cairn sends the second message and tries again. LVM's reports would be the same if the pool had held a device with that number before, as after old metadata was restored, and removing
the snapshot would then delete that device. So Cairn first has `thin_ls` show that the pool made the device in the transaction that is still open.

**Test.** `a_thin_snapshot_is_removed_if_lvcreate_is_killed_as_it_tells_the_pool`, in the emulated machine.
