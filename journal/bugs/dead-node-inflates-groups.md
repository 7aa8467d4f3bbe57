# A node that had just died made a change of the code seem too large

**Found** by the simulation's `under_a_fleets_load_a_cluster_grows_fills_grows_by_one_loses_a_rack_and_shrinks`, once another request had shifted its timing.

**How it showed.** A rack failed just after a collection had emptied the store. `cairn code` was refused for lack of room, with the nodes at 6%.

**Cause.** A group counts as large as its largest slot. The leader went by reports for two seconds after it had marked their nodes down, and those were from before the sweep.

**Fix.** It goes only by the nodes that are up. That alone wasn't enough, since the planner's figures are a quarter of a second old, so a change of the code now takes fresh ones.
