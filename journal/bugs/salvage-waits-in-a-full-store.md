# Salvage waits without end in a full store

**Found** by seed 9579 of the simulation, which replays on commit 5c107d33.

**How it showed.** After the storm, two crashed backups stayed `awaiting salvage`. The leader logged "salvage must wait", with the advice to add a node or collect garbage.

**Cause.** Both had uncommitted packs that lacked a shard, since slots had moved to nodes too small to rebuild them. Salvage copies such packs, and the originals go only once all copies are committed.
That took more room than the store had. Each attempt filled the reserves with copies and failed, and collection can't free the packs of a writer that isn't settled.
Real stores can get there too: a backup may have gigabytes uncommitted, and the reserve of a small node is a few hundred megabytes.

**Tried and undone.** Commit `8fb598c5` gave such packs up once the store had refused their copies for two minutes. No snapshot needs them, but P3 promises that they enter the index, and the simulation's judge had to excuse their loss. A stall is the lesser fault.

Adopting a pack that lacks shards would need no room, and was rejected. A silent node may never have had its shard, and wouldn't know that it lacks one, so `healthy` could be wrong. It may also hold a shard of another pack of that name.

**Open.** Left to try: commit each copy and free its original at once, so that salvage needs room for only one pack. The expected failure is `a_crashed_backup_whose_packs_have_no_room_for_copies_does_not_keep_the_store_full` in the simulation.

**Options.** Giving the packs up ended the stall, but lost stored packs, and was taken back. Committing each copy and freeing its original at once needs a new field in the ledger, and a second
rule by which nodes delete. It also still needs room, since a copy that goes round a node has a narrower code than its original.

**Fix.** A pack that lacks a shard is nothing unusual. Once a copy has failed for want of room, salvage indexes such packs where they lie, after the same comparison of shards as for a copy, and repair completes them.
A node that was only cut off has no reason to look for missing shards, so every node now looks at each salvaged writer's packs. Nodes of 0.6.0 don't, so this waits for level 7.

**Tests.** `a_crashed_backup_whose_packs_have_no_room_for_copies_does_not_keep_the_store_full`, which now also asks that every pack is kept and completed, and
`a_node_that_has_lost_nothing_rebuilds_its_shard_of_a_pack_that_was_salvaged_without_it`.

**Taken back.** That fix [lost a confirmed backup](salvaged-pack-without-parity-loses-confirmed-backup.md), for the very reason that had first ruled it out. The stall is a known issue again, with the first test as its expected failure.
