# The recipes for databases could lose a program's messages

**How it showed.** `a_damaged_table_leaves_the_others_saved`, an expected failure, failed once in a full run. The job had failed at the damaged page as it should, but its output lacked the word "corrupted".
The test was first made to accept another message. That hid a real fault, and accepted a line that `mariadb-backup` also prints before a retry that succeeds, so it has been undone.

**Cause.** The guide's recipes passed the program's messages through `timeout 1 cat`, which also told their watcher when the program had ended. When the second ran out between a read and a write, `cat` took those bytes with it.
The failed run fits that: one stretch is missing, from the line with the word into the dump of the page, a second after the start. The saved data never passed through that pipe.

**Fix.** The messages go straight to standard error. The watcher's pipe is on descriptor 4, and only shows the end. The recipe for PostgreSQL had the same fault.

**Test.** `the_reason_for_a_failure_is_not_lost_with_a_program_that_the_watcher_ends` has a `cat` that stalls after its read. It failed with the old recipe.
