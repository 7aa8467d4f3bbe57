# Empty folders took time in the square of their number

Scripts: `empty-folders-stall-backup`. Found by an independent test of restore, by a model.

**How it showed.** 10,000 empty folders took 0.25 s of processor time, and 100,000 were cut off after 100 s.

**Cause.** Each adds a copy of the same node to the file cache, and each lookup collected and sorted all the copies to
take the last.

**Fix.** `Sorter::last_with` goes straight to the last. That covers any node with many copies, and caches that already
have them. In a debug build 100,000 take 3 s.

**Test.** `the_last_of_many_records_with_one_key_is_found_without_reading_the_others` in `base/env/src/sorter.rs`.
