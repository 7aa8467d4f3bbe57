# A dump kept its locks for as long as the cluster stalled

Found by an independent test, by a model.

**How it showed.** Writes to MyISAM tables waited while Cairn took none of the dump's output.

**Cause.** `dump_timeout` bounded only the time in which Cairn waited for the dump, not the reverse.

**Fix.** A thread ends the dump once its output has waited for `dump_stall_timeout`. The first version took any read for progress, and never fired: a stalled backup goes on reading 7 MiB, ever more slowly, so that the database keeps its connection. Progress is now 8 MiB, or an emptied pipe. The default is 15 minutes: a change of leader takes seconds, but a dead node or a slow line can hold a pack up for minutes, and a failed dump starts again from nothing. A recipe that takes locks can set less. A cluster that is slow but moving isn't bounded.

**Test.** `a_dump_is_ended_while_the_cluster_takes_none_of_its_output`.
