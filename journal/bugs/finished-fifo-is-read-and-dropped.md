# A named pipe's bytes were read and thrown away

**Found by** an independent test of backups, by a model.

**How it showed.** If its writer had ended before the backup opened it, the backup said that no program writes to it.

**Cause.** Such a pipe never polls as hung up.

**Fix.** Once a byte has come, an empty read is the end.

**Test.** `jobs::endings::a_pipe_whose_writer_has_ended_is_saved`.
