# `status` showed room while every backup was refused

**Found by** an independent test, by a model. No release had it.

**How it showed.** After a loss in a store that was 60% full, a backup of one byte failed with "the store is full". `status` reported 68.3 MiB of room, and no node as full.

**Cause.** Copies of what is left of lost packs have the first claim on free space, and only the leader knew its size.

**Fix.** The leader's status carries the claim. `cairn status` takes it off the room, names it in a line `Kept free`, and shows the nodes that it fills as `full`.

**Test.** `collection::remnants::the_copies_get_the_free_room_before_backups_and_a_full_store_still_collects` in the simulation.
