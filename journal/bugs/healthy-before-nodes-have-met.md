# A cluster was called healthy before its nodes had met

**How it showed.** Two tests of erasure failed in about two runs of five. They killed a node a third of a second after `cairn dev` was ready, and collection then waited for that node.

**Cause.** A node that starts can't tell whether its disk is old, so it counts each member as unmet until the leader has heard from that member. That takes up to half a second.
Health didn't ask for it, so a healthy cluster could lose one node and have its list of snapshots in doubt.

**Fix.** A cluster is healthy only once no node reports an unmet member.

**Test.** `a_cluster_that_is_healthy_after_a_restart_bears_the_loss_of_a_node_without_doubt`, in the simulation.

**A test that changed.** Simulated clusters now begin their work a little later. `returning_voters_bring_back_the_quota_and_revocation…` had counted on the followers being stopped before they noted a revocation.
It now stops them before the revocation is made. Its seed and its assertions are unchanged.
