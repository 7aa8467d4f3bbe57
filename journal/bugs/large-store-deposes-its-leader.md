# A large store kept deposing its leader

On 40 machines with 1.6 million snapshots, each window began with three or more elections, and a few readers or the return of a rack caused them without end. Nothing was lost.

Requests that every backup makes did work that grows with the store, and views were encoded on the threads that Raft needs.
[The window on many machines](../the-window-on-many-machines.md#what-deposed-the-leader) has each cause and change, and what is left.

The tests are `the_use_of_groups_follows_only_what_changed...` and `a_later_state_gives_the_segments_of_a_view...` in `cairn-ledger`, `other_tasks_go_on_while_the_only_worker_is_busy_in_place`,
and `a_large_fleets_leader_outlasts_a_short_stall...`.

**Resignations with a rack away.** A leader resigns if nodes that it can't hear reach other voters. It looks for those whenever more nodes are silent than the code has parity, so with a rack away it
always looks, and one overloaded node that missed one call was enough. Now it resigns at once only if another voter reaches at least half of the silent nodes. Fewer must be cut off in every check for
30 s. To ignore them altogether would be wrong: beside a lost rack, one more node can make data unreadable. Each node must also still be silent when the check ends.
The test is `reach::beside_dead_nodes_one_that_misses_the_leader_costs_an_election_only_if_that_lasts` in `dev/sim`.
