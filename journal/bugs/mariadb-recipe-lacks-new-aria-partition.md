# The recipe for MariaDB lacked a new Aria partition

**Found by** an independent test, by a model.

**How it showed.** A partition was added during the job, which exited 0. The restored table couldn't be opened.

**Cause.** Any `ALTER` that kept the engine and the name counted as safe, but the backup had the new list of partitions without the new files.

**Fix.** No change of schema to an Aria table with partitions counts as safe.

**Test.** The job has replaced the recipe, and `a_partition_that_aria_gains_during_a_dump_comes_back` tests that.
