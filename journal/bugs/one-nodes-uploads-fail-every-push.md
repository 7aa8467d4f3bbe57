# One node's uploads failed every push

Found by an independent test of the disks and the mirror, by a model.

**How it showed.** Its way to S3 took a probe, and no pack.

**Cause.** Only the probe could leave a node out.

**Fix.** A node whose sending has ended three attempts is left out too.

**Test.** `a_push_does_without_a_node_that_can_write_a_probe_and_no_pack`.
