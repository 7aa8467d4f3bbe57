# A leader that can't be reached keeps the lead

Scripts: `unreachable-leader-keeps-leading`, `leader-cut-from-followers-stops-restores`. Found by an independent test of the cluster under cuts, by a model.

**How it showed.** A firewall closed the leader's port, and left its own calls alone. It marked all other nodes down, and no backup,
restore or `status` worked until the port was opened. With only its paths to four non-voters cut, restores exited 1.

**Cause.** The leader makes all of Raft's calls, and only to voters, so it kept its quorum. Reports and requests are calls *to* it.
The simulation's cuts lose a direction's packets, replies too, so it couldn't draw a closed port.

**Fix.** When more nodes are silent than the code has parity, the leader asks them, or the other voters, whom they can call
(`ledger-service/src/reach.rs`). If one's path to another voter works and its path to the leader doesn't, the leader resigns, and doesn't
stand for five seconds. Silence alone was rejected as the sign: dead or overloaded nodes would then cause elections. Passing reports on
through a voter would mend only the second script. Nodes of 0.3.0 don't answer the question, so the fix needs the upgrade.

**Tests.** `reach::` in the simulation, which has gained `Net::close_port`.

**A later find,** by the audit. In the seconds before it resigned, such a leader evicted every writer whose lease ran out, and the backup of a stream then failed.
Its check before an eviction was a call to a quorum, which works. That took a lease of under about ten seconds, or a second such fault within the minute between two resignations.
Now no lease runs out while no other node's report arrives. The test is `a_leader_whose_port_is_closed_evicts_no_writer`.
