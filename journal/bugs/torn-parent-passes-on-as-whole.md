# A torn disk's wrong blocks passed into later snapshots

**Found by** an independent test of virtual machines, by a model.

**How it showed.** The two readings of an export differed, so the backup exited 3. The next one used its bitmap, and exited 0 with the same wrong block.

**Cause.** The torn snapshot still named its next bitmap.

**Fix.** It names none, so the next backup reads everything.

**Test.** `a_disk_that_is_written_while_it_is_read_is_named`.
