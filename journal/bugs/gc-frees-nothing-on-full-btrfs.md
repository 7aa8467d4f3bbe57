# `gc` didn't name a node that couldn't free its share

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** Another program had filled a Btrfs disk. `gc` reported the packs as retired, and nothing was freed.

**Cause.** The node only logged that it was too full to tidy.

**Fix.** It tells the collection, which names it. The space comes back once the disk has some room.

**Test.** `health::outages::a_sweep_names_a_disk_that_is_too_full_to_give_space_back`.
