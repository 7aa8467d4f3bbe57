# A seed of the simulation overflowed its thread's stack

**How it showed.** `a_seed_replays_exactly` aborted with a stack overflow, in an incremental build.

**Cause.** The future of a whole scenario was passed by value through a dozen frames of tokio's `block_on`, and each had room for a copy. So the test stood close to its 2 MiB, and any growth or another inlining could tip it over.

**Fix.** `World::run` puts that future on the heap.
