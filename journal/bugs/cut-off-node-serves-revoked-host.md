# A node that was cut off served a revoked host

Scripts: `cut-off-node-serves-revoked-host`. Found by an independent test of the known bugs, by a model.

**How it showed.** A host and one node were cut off from the rest, and the host was revoked. Its running `dump` got all
80 MiB.

**Cause.** A node judged credentials by its own replica, however old.

**Fix.** A node serves stored bytes to a host or an operator only if a leader confirmed its replica at most two seconds
before the request. It asks once a second while reads arrive.

**Test.** `successors::a_node_that_is_cut_off_serves_no_reads_to_a_revoked_host`.

**Cost.** A node's first read after a pause waits for one call to the leader. While there is no leader, hosts' and
operators' restores stand still, and fail if that lasts. They used to finish. A node can't tell a lost majority from
being cut off.
