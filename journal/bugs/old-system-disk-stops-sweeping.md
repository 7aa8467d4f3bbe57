# A first node that had given way never removed a shard again

Found by an independent test of the fixes to the ledger, by a model.

**How it showed.** The first node's system disk was put back from before the others joined, and it booted first. It gave way, and the
cluster was healthy. But after `gc --purge` it still held everything.

**Cause.** Its data disk had shards of writers that the image's ledger hadn't issued, so it noted that ledger's id as gone back. The
ledger that it then fetched has the same id.

**Fix.** A lone voter's note says how far its history had come, and is dropped once the node has given that history up.

**Test.** `outgrown::a_first_node_whose_data_disk_showed_its_image_old_removes_shards_again_once_it_has_given_way`.
