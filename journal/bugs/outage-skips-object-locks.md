# A gateway's 404 passed for an extended lock

Found by an independent test of the disks and the mirror, by a model.

**How it showed.** The push named a date 30 days ahead, and some packs kept a lock of one day.

**Cause.** Any 404 or 405 was taken for a removed object.

**Fix.** Only S3's own code shows that. A 404 without one is an outage.

**Test.** `neither_an_old_note_nor_a_gateways_404_passes_for_a_lock`.
