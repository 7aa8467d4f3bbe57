# The count of system calls included the scout's

**How it showed.** `costs::each_file_costs_few_system_calls` failed once, with 87,603 calls where 75,000 are allowed. An independent test, by a model, made it fail in 4 of 4 runs by dropping 25 files from the cache.

**Cause.** A fault of the test. Virtual disks often claim to spin. If the walk then waits twice for the disk, the scout comes in, and looks at every file again.

**Fix.** The test makes `getrusage` say nothing, so the walk never sees a wait. Those calls are still counted, and the bounds are unchanged.
