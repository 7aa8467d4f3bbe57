# A file that was removed as it was read was named as unreadable

`rechecking::a_copy_that_is_finished_after_its_turn_is_saved_whole_whatever_its_dates` failed once in a full run on a busy machine, and in none of 224 runs by itself.

**How it showed.** The backup named the removed file, with "No such file or directory", and so exited 3 though nothing was missing.

**Cause.** A name that was gone was no flaw only until the file was open. A share that goes by paths has no status for an open file once it is removed or renamed, so the status after the read failed.

**Fix.** If an open file is not found or stale, and its name is gone, it counts as having left before its turn. The search for moved files then looks for it.

**Test.** `rechecking::a_file_that_is_removed_or_renamed_once_it_is_open_is_no_flaw`. The first test is strict again.
