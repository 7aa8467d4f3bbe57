# A leader that lost only its large packets kept the lead

A lead of an independent test of the network's faults, by a model.

**How it showed.** With the leader's packets of over 1,500 bytes dropped, on seven real nodes, small backups, restores and `gc` worked. `cairn status` failed every time, after 15 s.

**Cause.** Heartbeats and small commits fit in a plain packet, so Raft saw nothing. Long answers never arrived.

**Fix.** Every ten seconds the leader sends 12 KiB to another voter. If three rounds in a row reach none of them, it resigns (`ledger-service/src/large_packets.rs`).

**Cost.** That traffic. If no node's large packets arrive, the lead moves about once a minute. A fault only between the leader and hosts isn't seen.

**Test.** `reach::a_leader_whose_large_packets_are_lost_makes_way` in the simulation.
