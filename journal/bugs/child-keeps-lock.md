# A child kept a lock after its holder had let go

Found by reading the code for neighbours of a race in a first backup's note, by a model. It wasn't seen on the real programs.

**Cause.** An `flock` lasts until every copy of its descriptor is closed. A child has a copy until it runs its program, and a probe of a mount runs none. So
a probe that a silent FUSE server holds would keep the lock of a job with hooks, and the job's next run would wait for it. The note of a volume's snapshot
would never count as abandoned.

**Fix.** `sys/src/lock.rs` unlocks a file when it is dropped, and a probe closes all such files first, for a backup that is killed. A job's turn, a volume's
note, the signatures and a first backup's note use it.

**Test.** `a_lock_ends_with_its_holder_though_a_copy_of_the_descriptor_lives_on`, there. No test covers the probe's part.
