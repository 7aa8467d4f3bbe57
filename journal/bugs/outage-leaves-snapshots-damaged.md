# Snapshots stayed damaged for twenty times the length of an outage

Found by the simulation's storm, once it hid more disks than the code bears.

**How it showed.** All packs had been found, and twelve snapshots were still called damaged ten minutes later.

**Cause.** The leader rests twenty times as long as its last assessment took, and that one had waited out the outage.

**Fix.** The return of a lost pack ends the rest.

**Test.** `health::unreadable::snapshots_are_whole_again_soon_after_a_long_outage_of_disks` in the simulation.

The first guess was that a drain had dropped the hidden shards. It hadn't.
