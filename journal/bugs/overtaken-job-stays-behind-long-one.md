# An overtaken job stayed behind the one that took its time

**Found by** an independent test of the fixes for waiting jobs, by a model. No release had this.

**How it showed.** A long job without hours came first, then a short one with an early end, and last the overtaken one. That stopped behind the short one, and was cut off on every night.

**Cause.** The fix before had assumed that the sooner job would lose its hours too, and move. A short one doesn't.

**Fix.** The jobs before an overtaken one are split in two, and each half keeps its order: those whose hours end sooner stay before it, and the others go behind it. This one rule meets the three earlier cases.
The overtaken job passes every job that can wait. It passes none that ends sooner, as it did when it simply went first. And the sooner ones don't change places, as they did when they were sorted by their ends.

**Cost.** A job can be passed by one that has lost nothing. But that one must stop before the overtaken one's end, so together they take no more than the overtaken one could alone.

**Test.** `an_overtaken_job_passes_a_long_one_though_a_sooner_one_stands_between`.
