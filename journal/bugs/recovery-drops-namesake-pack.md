# A recovery gave a pack's name to its namesake, and the pack was deleted

**Found by** seed 4137 of the simulation on commit 5aca0d34.

**How it showed.** "P2: the index misplaces a chunk in pack 36.0". The index had entries for two packs of that name, in two groups.

**Cause.** A host that went back in time gave two packs one name. Salvage keeps the name for one and copies the other, but the other's shards can still be on the disks when the ledger is
lost. The recovery indexed both, and made live only the one with the lower group. Its check passed, since both could be read. Once it had ended, the nodes removed the other as a namesake,
even if snapshots needed it. The first guess from the log, that shards of both lives were mixed in one pack, was wrong.

**Fix.** The pack that lacks the fewest shards keeps the name, and the other's chunks are copied to a new pack, as in salvage.

**Test.** `a_recovery_keeps_the_chunks_of_two_packs_with_one_name` in the simulation. Without the fix, the acknowledged pack is the one that goes.
