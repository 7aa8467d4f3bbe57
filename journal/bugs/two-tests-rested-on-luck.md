# Two tests rested on luck

Both failed once in a full run, and both were faults of the tests.

**The waste after a collection.** `gc_frees_the_dead_part_of_a_mostly_live_store_and_a_dry_run_only_says_so` allowed 15% of waste, where the manual allows roomy disks 20%. It began at 25%, so one pack was rewritten,
and the test passed only if that pack held two of the four dead files. The threads of a backup decide that. On a busy machine the pack held one, and 19% was left.
The test now deletes six files, and demands the manual's bound. So a round must free 2.7 MB of each copy or more, where 1.6 did before.

**The load beside the planner.** `whatever_is_asked_of_unequal_nodes_under_faults…` asks that each of four hosts has made two backups during its ten faults. Unrelated changes moved the course of seed 5.
Its first drain then kept every backup waiting for room, as the manual says, for the 32 s that the faults lasted. Its log shows neither salvage nor a doubt, which were what had changed.
The faults now go on until each host has two snapshots, for at most 40 rounds. The seeds and the other checks are unchanged.
