# Repair filled a disk so far that collection could free nothing

Found by an independent test of disks, by a model.

**How it showed.** A disk failed in a cluster of two nodes. Repair filled that node's other disk, and `gc` then failed with the advice to run `gc`.

**Cause.** Repair and collection shared one reserve, and repair could take all of it.

**Fix.** Repair leaves 128 MiB of each disk's reserve, or three quarters of a small one. That much less is rebuilt on a full node.

**Test.** `repair_leaves_room_for_collection`.
