# A waiting direct write landed after its file got a stamp

Found by an independent test of the known bugs of hosts, by a model. Two scripts show it: `direct-write-missed-if-cached`, in which another
program had read the file, and `direct-write-missed-if-writer-hidden`, in which a loop device wrote.

**Cause.** Cached pages ruled a direct write out before the open files were looked at, and no process shows a loop device's image.

**The first fix,** in 0.4.0, searched `/proc` and the loop devices for such writers. It still missed those in another container, beneath an overlay or in the kernel, and
one that opened a cached file after the search.

**Fix.** No file that changed in the last five minutes gets a stamp, whoever writes to it. See [the settle time](../settle-time.md).

**Test.** `settling::a_write_that_lands_after_the_backup_is_saved_by_the_next`.
