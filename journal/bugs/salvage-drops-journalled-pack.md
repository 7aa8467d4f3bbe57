# Salvage dropped a crashed backup's pack that was still in the journals

Found by an independent test of the index, by a model.

**How it showed.** Four of six nodes came back from a power cut with only read-only disks. Salvage settled a crashed backup without its acknowledged pack.

**Cause.** The nodes' listings [left out what their journals had](journalled-shards-are-called-lost.md), and a node with no working disk didn't try its SSD.

**Fix.** Listings fail while a journal has a shard of that writer which no disk has. A node whose disks all refuse writes stores those shards in `data/store`, where they then stay.

**Test.** `a_shard_that_only_a_journal_has_is_never_called_absent`.
