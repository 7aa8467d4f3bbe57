# A busy disk kept guests held, and the next ones waiting

**Found by** a benchmark of the hypervisor's window on a machine whose disk was busy, by a model.

**How it showed.** The job's cores waited for the disk for much of the time. In a trace of 16 guests, 32 syncs took 25.7 s, and no other call on the scratch folder took more than 0.2 s in all.

**Cause.** The [check for lost writes](failed-scratch-write-saves-zeros.md) synced each scratch image while its guest was still held, and before the next guest got its lane. That wrote out all that the guest had overwritten.
A stage was also synced once for each GiB of its disk. The benchmarks had had idle disks, and guests that write nothing during their backups.

**Fix.** The keeper first releases the guest, empties the scratch files and gives up the lane. Then it syncs each file once, and only the commit waits for that. The kernel remembers a failed write when a file is emptied, so the check finds what it found before.

With every sync delayed by 0.8 s, twelve guests were committed after 8.8 and 8.4 s, where they had taken 10.8 and 10.4. The machine was busy, and the job was traced.

**Cost.** None is known. A guest that waits for its sync still counts among the four that may have chunks in memory, so a very slow disk still slows the job.

**Test.** `no_guest_is_held_or_kept_waiting_while_scratch_files_are_synced`, in `crates/cairn/tests/vm/slow_scratch.rs`.
