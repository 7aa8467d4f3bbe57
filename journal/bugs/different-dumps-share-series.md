# Unnamed dumps of different databases shared a series

Found by an independent test of restores and retention, by a model. They came through one named pipe, were piped into one command, or
differed in `SSH_HOST` or `PATH_TO_DB`. One expired the other.

**Cause.** A pipe was recognised by the spelling of its path. The variables of one run were matched by their starts, and secrets by any
part.

**Fix.** Named paths and the command's standard input are looked at. Variables are matched whole, but for a few families, and secrets by
their ends.

**Cost.** An unnamed command whose standard input stays open, as under `ssh` without `-n`, waits a second, warns, and begins a series that
never expires.

**Test.** `unnamed_dumps_through_a_named_pipe_or_into_one_command_expire_nothing_of_each_other` in `cairn/tests/cluster/series/identity.rs`,
and `a_name_counts_though_it_begins_like_one_that_does_not` in `cairn/src/commands/backup/environment.rs`.

Taking every pipe on standard input for input would have stopped the expiry of all that cron runs. A pipe that is empty and closed doesn't
count.
