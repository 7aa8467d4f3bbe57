# A hung SSD on one node hung every check

**Found by** an independent test of the nodes and their disks, by a model.

**How it showed.** The syncs of one node's SSD hung while a shard was going to its journal. The node was marked as failed, but `check --read-data` waited for as long as the hang lasted.

**Cause.** The hung write keeps its turn at the data disk, so the node never ends its verification. A survey waited for every node that kept its connection alive.

**Fix.** A survey counts a node as silent once it has waited six seconds and the node is marked down. Repair's and backups' surveys gain the same.

**Test.** `no_survey_waits_for_a_node_that_is_marked_down`.
