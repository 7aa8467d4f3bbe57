# A restore in place put a dead socket where a live one was

**Found by** an independent test of customers' restores, by a model.

**How it showed.** An application had restarted since the backup. After a `merge` and its undo, both `done`, nobody could connect to it.

**Cause.** The socket's time differed, so it was replaced like a file.

**Fix.** The time of a socket or FIFO doesn't count as a difference. One with another owner or mode is still replaced.

**Test.** `reading::keeping::a_socket_or_a_pipe_that_differs_only_in_its_time_stays_the_one_that_programs_use`.
