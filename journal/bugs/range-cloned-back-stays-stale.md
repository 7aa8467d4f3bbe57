# A range that was cloned away and back stayed wrong

Found by an independent test of the known bugs of hosts, by a model. On Btrfs that night exited 3, and later ones 0 with bytes that the file
no longer had.

**Cause.** The list of extents was saved for a torn read too, and the range lay where it had lain.

**Fix.** On Btrfs no list is saved for a torn read.

**Cost.** A large file on Btrfs that is overwritten during a backup is read whole by the next. `snapshot = true` avoids that.

**Test.** `a_range_that_is_cloned_away_and_back_during_the_reading_is_read_next_time` in `host/backup/src/tests/unchanged.rs`.
