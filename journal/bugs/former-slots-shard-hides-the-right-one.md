# A shard of a node's former slot hid the right one

**Found by** seed 5,512 of the simulation.

**How it showed.** A pack stayed lost and a snapshot damaged, though every disk was back and all six shards were on their nodes.

**Cause.** More disks were away than the code bears, and meanwhile three nodes changed slots within one group. Each rebuilt its new shard on another disk, so it had two shards of one object once the first disk returned.
A node finds a shard by the object's id alone, on the first disk in that object's ranking, and removed a second copy only if it was of the same slot. After another outage all three found the wrong one, and too few were left to rebuild from.

**Fix.** The search for spare copies also removes a shard of a slot that the node doesn't hold, once it has read the shard of its own slot on another disk. Readers never ask a node for another slot, and a rebuild on the same disk has always replaced such a shard.

**Not taken.** A lookup could go by the slot, but every read would then take the ledger's lock.

**Test.** `a_shard_of_a_former_slot_does_not_hide_the_right_one_on_another_disk`, in the simulation.
