# A node that was given a disk stayed `repairing`, with nothing to repair

**Found by** a test with real processes that failed once on a loaded machine.

**How it showed.** Two minutes after a disk had entered service in an empty cluster, the node still had no count of missing shards, and the cluster wasn't healthy.

**Cause.** A change of disks first woke repair, and then cleared the node's count. If its thread was held up in between, repair's new count was the one that it cleared. Repair had no reason to count again.
The log didn't show that order, but forcing it gives the same state.

**Fix.** Both steps are made under the lock of the node's report.

**Test.** `a_count_that_ends_as_soon_as_its_life_has_begun_stands`.
