# A read that hangs in compaction stops all collection

Scripts: `hung-compaction-stops-all-gc`. Found by an independent test of disks, by a model.

**How it showed.** `gc` didn't end and no node freed more space, while the cluster stayed `healthy`.

**Cause.** The reads of `Log::copy` weren't watched as the others were. Nor were the holes, tables and removals of
compaction, the staged parts of uploads, the copies of metadata on the SSD, or any call of a load. A read that hung in a
load kept the disk `loading` for ever. And any write that ended excused a hung read, so a busy node noticed none.

**Fix.** A bay hands out its folder only inside `Calls::watch`, which counts every call to it, its folders and its
files. One that takes 20 s fails the disk, or 80 s while writes end. That holds during a load too.

**Test.** `disks::a_read_that_hangs_in_compaction_fails_its_disk_and_holds_up_no_collection`,
`disks::a_call_that_hangs_while_a_disk_is_loaded_fails_that_disk` and `writes_that_end_do_not_hide_a_call_that_hangs`.
The first one's first form left a large shard in the volume, so holes freed the rest and nothing was read.
Its second form timed out once under load. It took for granted that the node had both the large and the small shards in one volume. A slow node may lack some, and an earlier compaction may have parted them.
The test now tries until a read hangs, and then asks for all that it did before. It also starts its tracer again if that has missed a thread. Which of these it met is unknown.

The cost: a disk that takes that long over any one call is out of service until it answers. The files of the index and
of the marks lie outside the store's folder, and [were watched only later](hung-index-file-hangs-backups.md).
