# Rewriting worn packs had backups refused on small nodes

**How it showed.** In an independent test, by a model, six nodes of 88 MB had room for a dozen small backups. Beside a round that only rewrote worn packs,
four or five of them failed with "the store is full". With 0.4.0 none did.

**Cause.** Worn packs were rewritten if a tenth of every node was free, and a batch takes a quarter of the free space. Both count the reserve, which backups can't use.
On disks under about 3.5 GB it is large enough for one batch to take all the rest.

**Fix.** Worn packs wait unless every node has room for two batches outside its reserve.

**Test.** `a_node_whose_free_space_is_mostly_its_reserve_has_no_room_for_wear`.
