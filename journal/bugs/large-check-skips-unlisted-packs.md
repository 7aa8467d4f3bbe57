# `check --read-data` passed over packs that no listed snapshot needs

**Found by** an independent test of `cairn check`, by a model.

**How it showed.** In a store of over 20,000 packs it exited 0 over a rotten pack, which the next backup reused.

**Cause.** The index was read only if the nodes' inspection had suspects, and that reads only headers. Nearby, a pack was rejected
for ever on any read error.

**Fix.** The index is read whenever data is. A pack is rejected only for bytes that were read and are wrong, and else marked lost.

**Cost.** The checking process goes through the index, and the nodes read every pack. In a check of several steps or shares,
they read most packs twice.

**Test.** `reading::stepping::reading_data_meets_rot_in_a_pack_that_no_snapshot_needs_and_does_not_reject_it`.
