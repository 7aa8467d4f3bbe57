# A disk that was written during its backup was saved torn

**Found by** an independent test of the known issues, by a model.

**How it showed.** `backup --nbd` of an export that was being written exited 0, and so did `vm backup` of a disk that other guests write to.

**Cause.** Cairn took it on trust that the disk held still.

**Fix.** What is saved of such a disk is read a second time, and a difference is a flaw. That doubles the reading of `backup --nbd`, except with `--marked-only`.

**Test.** `a_disk_that_is_written_while_it_is_read_is_named`, in `crates/host/backup/src/tests/images/mod.rs`.
