# A large store kept deposing its leader

On 40 machines with 1.6 million snapshots, each window began with three or more elections, and a few readers or the return of a rack caused them without end. Nothing was lost.

Requests that every backup makes did work that grows with the store, and views were encoded on the threads that Raft needs.
[The window on many machines](../the-window-on-many-machines.md#what-deposed-the-leader) has each cause and change, and what is left.

The tests are `the_use_of_groups_follows_only_what_changed...` and `a_later_state_gives_the_segments_of_a_view...` in `cairn-ledger`, `other_tasks_go_on_while_the_only_worker_is_busy_in_place`,
and `a_large_fleets_leader_outlasts_a_short_stall...`. The resignations with a rack away have no test, since they have been seen only on many machines.
