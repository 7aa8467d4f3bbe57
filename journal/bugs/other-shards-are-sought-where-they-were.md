# A reader looked for a pack's other shards on nodes that they had left

**Found by** seed 6419 of the simulation on commit 5aca0d34.

**How it showed.** "P7: the shards of pack 44.0 disagree". They agreed, but the search for the different readings of the pack had found none at all.

**Cause.** Two of its three slots had just moved, and the search used the map that its client had at hand. Every other read fetches the map again before it gives up. A restore makes this
search when a chunk doesn't open, so it could call a chunk damaged that the other shards would have mended.

**Fix.** If too few shards answer to offer a choice, the search fetches the map, and starts again if the group has changed.

**Test.** `the_other_shards_are_found_after_they_have_moved` in the simulation.
