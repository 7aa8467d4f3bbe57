# A file that is removed as it is read can be named as unreadable

Open. `rechecking::a_copy_that_is_finished_after_its_turn_is_saved_whole_whatever_its_dates` failed once in a full run on a busy machine, and in none of 224 runs by itself.

**How it shows.** The backup names the removed file, with "No such file or directory", so it would exit 3 though nothing is missing.

**Cause,** not traced. The walk starts more threads when it is slow, so one may have had the file open when the test removed it, and a share then has no status for it. A name that is gone should be no flaw.

**Test.** It has no expected failure. That test passes over this one flaw for now, and still demands the whole copy. Make it strict again with the fix.
