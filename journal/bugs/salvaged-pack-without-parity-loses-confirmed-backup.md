# One lost disk cost a confirmed backup, which had reused a salvaged pack without parity

**Found by** an independent test of the core, by a model, before any release had the code.

**How it showed.** Two of six nodes went away together with a host, whose last packs reached only the other four. The store had no room to copy that backup's packs, so salvage indexed them where they lay.
The next backup reused them and exited 0. One disk then failed, and the snapshot stayed damaged though the two nodes returned intact. It showed in 4 of 4 runs.

**Cause.** [The fix for a stall](salvage-waits-in-a-full-store.md) took a pack with `k` shards for one that had lost some. But a silent node may never have had its shard, so such a pack can have used up its parity with no fault of any disk.
Nothing tells a later backup of that.

**Fix.** That shortcut is gone, with the nodes' watch for such packs. Salvage copies a pack that may lack a shard, or waits.

Adopting only while every node of the group answers would not have been exact either: a full node can't rebuild its shard, and the pack would be offered meanwhile.

**Cost.** In a store without room for the copies, a crashed backup again stays `awaiting salvage`, as in 0.7.0. Left to try: commit each copy and free its original at once.

**Test.** `salvage_offers_no_pack_that_may_lack_a_shard_though_it_has_no_room_for_a_copy`, in the simulation.
