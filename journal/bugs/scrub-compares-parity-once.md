# The scrub gave each pack's parity one chance

Found by a model, reading the code.

**How it showed.** In the simulation, a pack's wrong parity lay on a node that was down when the scrub first came by. The node that
compared it restarted before the other was back, and the parity stayed wrong under `healthy`.

**Cause.** Only a pack's first lap compared its shards. What was left undone was kept in memory, or only logged. A pack that was
uncommitted or lost at that moment was passed over for good too.

**Fix.** The scrub waits for each verdict, and saves with its place the first volume that the next lap must take for new again.

**Cost.** After such a lap, the next compares all packs from that volume on once more.

**Test.** `parity::the_scrub_comes_back_to_a_pack_whose_wrong_parity_was_on_a_node_that_was_down`.
