# An idle server overwrote the host's list of nodes

Found by an independent test of the server, by a model.

**How it showed.** All nodes were replaced while `cairn serve` was idle. As it stopped it wrote its old list, and backups no longer found the cluster.

**Cause.** Each process saved the map that it had last seen, however old.

**Fix.** It saves nothing of a map that is older than the one which the cache records.

**Test.** `an_idle_connection_leaves_a_later_list_of_nodes_alone`.
