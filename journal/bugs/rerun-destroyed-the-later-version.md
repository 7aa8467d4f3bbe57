# The restore after a killed one destroyed what had been written since

**How it showed.** The rerun said that a file had changed since the kill and failed, but replaced it all the same. Committed SQLite rows were gone, though the manual said that both versions stay.

**Cause.** Putting back only queued a notice. The test looked for the later version only with `--overwrite never`.

**Fix.** The restore records each name that it couldn't put back, and neither replaces nor deletes that file or any part of its database. That holds too where it distrusts the whole closed folder, as after a `chmod -R g+w`.

**Test.** `what_has_changed_since_the_kill_stays_and_so_does_the_file_that_was_set_aside` and `a_database_goes_back_with_its_logs_unless_it_has_new_rows`.
