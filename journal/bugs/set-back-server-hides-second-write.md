# A share whose clock was set back hid a second write

**Found by** an independent test of [an earlier fix](late-server-hides-second-write.md), by a model.

**How it showed.** With `--trust-timestamps`, a file was written, saved and written again within one second. The second version stayed unsaved.

**Cause.** An older file had a later time, which passed for proof that the second was over.

**Fix.** The first backup that sees a stamp stores it with a mark, so that it matches no file. The next waits out one tick, reads the file again, and stores the true stamp. Each new file is so read twice.
The old estimate of the server's clock stays for resuming, since a first backup must be able to end. After a set-back, a resumed backup can so keep old bytes in its one snapshot.

**Test.** `a_stamp_on_a_trusted_share_counts_only_once_two_backups_have_seen_it`.
