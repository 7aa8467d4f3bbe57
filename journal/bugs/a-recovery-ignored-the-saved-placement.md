# A recovery ignored the saved placement, and left lost snapshots unnamed

**How it showed.** An independent test, by a model, lost the ledgers of all five voters of a large cluster, and restarted the other nodes. `cairn recover`
lost the lock, the holds, the rules and the operators, though each of those nodes had them in `data/ledger/part`. Reading the code, it also saw that without
a catalog a snapshot whose record is on no node that answers is left out with exit 0, though the placement has its id.

**Cause.** A node testified from its replica, which gets nothing of that file until a voter has answered for it (P6). The successor listed only what
a catalog had, or what the adoption found.

**Fix.** A node testifies from the latest state that it has: its replica, or else the saved placement. The replica still gets nothing of the file. Since the file
is now evidence, additions to it are synced, though no commit waits for that, and voters that have gone back in time can't replace it with an earlier state.

A small ledger has no such file, and lost the same things, as in 0.4.0. So the note of the hosts, which every node already kept, now has them too.

The placement's snapshot ids go into the hold `lost-ledger`, and the leader refuses to end the recovery while one of them is neither kept nor known to be purged.
The hold is stored already, so this outlasts a stopped command and needs no new field, and to release it is the admin's word that they are given up.

A snapshot that is later than every placement, and whose record is lost too, can't be named by anyone. That takes the loss of more nodes than the code
has parity. Nodes that were away already held the recovery up, but their empty replacements didn't count. Now they do, and the command names the doubt and exits 3.

**Tests.** In `dev/sim/tests/sim/placement.rs`, `a_recovery_without_any_voter_uses_the_placement_that_a_restarted_node_has_saved`,
`voters_that_went_back_in_time_do_not_overwrite_the_saved_placement`,
`a_recovery_with_no_ledger_and_no_placement_keeps_the_protections_that_a_node_has_noted` and
`a_recovery_without_a_catalog_names_a_snapshot_whose_record_is_lost_and_waits_for_the_admin`.
