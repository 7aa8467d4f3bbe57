# The simulation failed eight seeds in 6,000 by its own mistakes

**Found by** a long run of the simulation on 0.5.0, traced by a model. Of its eleven failing seeds, 2009, 5314 and 5982 showed faults of the product.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 1249, 1489, 3459, 3889, 4729, 5389, 5859 | With eleven nodes or more, all five voters fit behind the cut. The others have no catalog, and their recovery rightly holds everything. The judge allowed that hold nowhere | It demands the hold there. It allows it only if most voters took no part with their logs | `a_recovery_with_every_voter_behind_a_cut_holds_everything_also_after_the_merge` |
| 581 | A message kept a slow link's rate after the link was mended, and held up all others | The rate is read in each turn | `a_message_in_flight_speeds_up_once_its_link_is_mended` |

Seed 5314 is a limit of the product, and a known issue. A node of 4 MiB had a damaged shard of 2 MiB, and no room to rebuild it beside the bad copy. That takes a node whose reserve is used up, or is smaller than a shard.
Larger simulated nodes were tried, and undone, since they only hid it. So about one seed in 6,000 still fails this way.
