# A disk that was moved after a power cut lacked confirmed backups, and nothing said so

Found by an independent test of the known bugs, by a model.

**How it showed.** A lone node lost its power after four backups, and its sound disk was given a new `data/`. The recovery exited 0, and none of the backups was left.

**Cause.** They had been acknowledged from the journal in `data/`, and a recovery took any node with a shard for whole.

**Fix.** A shard without parity now waits for its own disk, so a cluster at 1+0 with `disks` writes as slowly as 0.4.0 did. With parity, a flag on the disk says that it depends on a journal, and a recovery counts a node that misses one as lost.

**Test.** `a_shard_without_parity_never_depends_on_the_ssd`, and `a_recovery_counts_a_node_as_lost_if_one_of_its_disks_or_journals_is`.
