# A reader that is silent for a lease loses its pin

Open. Found by an independent check of a record under faults, by a model, in 6 of 643 reads of a mount. 0.3.0 does it too.

**How it shows.** A mount of a forgotten snapshot was cut off for 8 s, under a lease of 5. `gc --grace 0s` took the snapshot, and later reads gave `EIO`, never wrong bytes.

**Cause.** A silent reader is evicted, as a backup is. Nothing tells it from a dead one, whose pin would otherwise keep a purged snapshot for ever. No fix was built.
