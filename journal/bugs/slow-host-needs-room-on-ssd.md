# A slow upload needed room in `data/`

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** With `--limit-upload` a backup was told that an almost empty store was full.

**Cause.** The beginnings of shards waited only in `data/`.

**Fix.** They wait on a disk for shards while `data/` is down to its reserve.

**Test.** `health::outages::a_slow_upload_waits_on_the_shards_disk_while_the_ssd_is_down_to_its_reserve`.
