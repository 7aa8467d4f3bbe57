# Snapshots stayed damaged after their packs were found

Scripts: `found-packs-leave-snapshots-damaged`. Found by an independent test of the nodes and their disks, by a model.

**How it showed.** A disk was away and came back unharmed. No pack was lost and restores worked, but all snapshots
stayed damaged until some host backed up.

**Cause.** The assessment ran when the packs were marked found, before their entries were back in the index. It didn't
watch for that later step.

**Fix.** For the assessment a pack is away until it is both found and in the index, and its return from that ends the
rest.

**Test.** `a_snapshot_heals_once_the_entries_of_its_found_pack_are_back_however_long_that_takes`.
