# A site's loss was called borne though the other site couldn't reach the witness

**How it showed.** An independent test, by a model, dropped the packets between the witness and the site without the leader, as a forgotten firewall rule would.
The status said `healthy`, and `borne` for each site. When the leader's site was killed, the cluster had no leader.

**Cause.** The status rested on who answers the leader. The paths between the others are used only once the leader is gone.

**Fix.** For each status in a cluster with sites, the leader has the other voters call those of other sites, while it waits for the nodes' reports. One end of each path that
fails doesn't count in the ledger's margin, and the cluster isn't healthy. A check in the background would cost fewer calls, but a new leader would know nothing at first.
The same is done among the voters of one site, and both ways between each node that doesn't vote and the voters that may come to lead it. Such a node counts as down if one of its paths fails.
That is four more calls for each node of two sites.

A host's paths can't be tried. It accepts no calls, and between its backups it runs nothing.

**Tests.** `sites::a_site_cannot_be_lost_while_the_other_has_no_path_to_the_witness` and `a_site_cannot_be_lost_while_a_node_of_the_other_has_no_path_to_its_neighbours` in `dev/sim`.
