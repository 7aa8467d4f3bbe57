# A full store's garbage waited for remnants that can't be read

**Found by** an independent test, by a model. No release had it.

**How it showed.** In a store that was 89% full with over 20 lost packs, each round raised 12 to 14 fences, and copied next to nothing, before it freed anything.

**Cause.** A batch of remnants is sized by their marked chunks, readable or not, and remnants went first while any of them fitted.

**Fix.** A batch that copies less than an eighth of its size is followed by a batch of garbage. In the simulation the garbage now goes after 2 fences, where it took 8.
Taking all garbage at that point was rejected, since the next remnant may be readable, and has no parity while it waits.

**Still open.** The round takes as many batches in all, unless the garbage makes room for larger ones. A batch could be larger than the room only if the carrying stopped by the bytes that it has written, and an error there would take the reserve.

**Tests.** In the simulation's `collection::remnants`, `garbage_does_not_wait_for_all_the_remnants_that_cannot_be_read`. `remnants_that_cannot_be_read_do_not_lengthen_every_round` is expected to fail.
