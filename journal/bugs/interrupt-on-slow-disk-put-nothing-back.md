# An interrupt put nothing back on a slow disk

**How it showed.** If a write under way took over three seconds, the interrupted restore exited with its files still aside.

**Cause.** The wait for putting back counted only once the pass had drained.

**Fix.** It counts from the first closed folder. Waits for the cluster end on the interrupt instead.

**Test.** `an_interrupted_restore_waits_for_a_slow_disk_to_put_files_back`.
