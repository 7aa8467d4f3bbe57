# A restore was killed at the least memory that the manual asks for

**Found by** an independent test of the known issues, by a model.

**How it showed.** Under a limit of 64 MiB, the kernel ended it within a second.

**Cause.** One core had the same window of 24 MiB as two.

**Fix.** It has 6 MiB. The script's two restores then ended, with resident peaks of 63 and 64 MiB in a debug build, its mapped program included.

**Test.** `reading::memory::one_core_stays_within_the_least_memory_that_the_manual_asks_for`.

**Cost.** On one core, an old snapshot costs the nodes more seeks. That wasn't measured.
