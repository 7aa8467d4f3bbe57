# A disk's overwritten blocks stayed in its later snapshots for ever

**How it showed.** A block that the guest had overwritten was still in the newest snapshot's chunks, however many months had passed.

**Cause.** A chunk of up to 16 blocks was given up only once over three quarters of it were overwritten, and a lower layer kept even those that were wholly hidden.

**Fix.** [Each section is swept every 56 days](../image-layers.md#overwritten-blocks). Until then the bytes stay by design, as the bases of a file's patches do.

**Test.** `no_snapshot_keeps_a_block_that_was_overwritten_56_days_before`. `overwritten_bytes_go_with_the_last_snapshot_that_had_them` still expects the failure within that time.
