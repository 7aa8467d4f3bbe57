# A restore waited 10 to 20 minutes for a dead cluster, not five

Found by an independent test of the nodes under faults, by a model.

**How it showed.** All nodes died in mid-restore and stayed down. Of six restores, five gave up after 602 s and one after 1,203 s, with exit 1 and the right reason.

**Cause.** Each request to the ledger had five minutes of its own, and a failed read makes several in a row: one for the map, one for the position, and the same again for the next batch.

**Fix.** A ledger client notes when a request has run out of patience, until the next is served. Meanwhile a command's reader tries each request for three seconds only. Nodes keep a patience for each request,
since they gain by trying again.

**Backups had the same fault.** One of a command's output took 630 s in that test. A chunk's lookup took the silence for overload and waited five minutes, and its upload then waited five more. Only a
backup with a checkpoint to commit failed in time. The heartbeats see an outage from its start, so now they decide: once one has run out of patience, a session that waits for the cluster in any way fails.
One that waits only for its source goes on.

**Test.** `a_reader_waits_five_minutes_in_all_for_a_dead_cluster_and_as_long_in_the_next_outage` and
`a_backup_waits_five_minutes_in_all_for_a_cluster_that_stays_down`, in the simulation.
