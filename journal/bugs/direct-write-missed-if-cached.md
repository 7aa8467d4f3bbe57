# A waiting direct write landed after its file got a stamp

Found by an independent test of the known bugs of hosts, by a model. Two scripts show it: `direct-write-missed-if-cached`, in which another
program had read the file, and `direct-write-missed-if-writer-hidden`, in which a loop device wrote.

**Cause.** Cached pages ruled a direct write out before the open files were looked at, and no process shows a loop device's image.

**Fix.** A recent file that is seen to be open for direct writes gets no stamp, cached or not. The images of loop devices with direct I/O
count.

**Cost.** One search of `/proc` in each backup that meets a recent file.

**Test.** `a_cached_file_that_is_open_for_direct_writes_gets_no_stamp` in `host/backup/src/tests/trusting.rs`.

A writer that can't be seen, as from another container or an iSCSI target in the kernel, is still missed in these two ways. So is one that
opens a cached file after the search.
