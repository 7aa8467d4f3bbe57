# An overtaken job reordered the others

**Found by** an independent test of the fixes for waiting jobs, by a model.

**How it showed.** After one slow night, the file's second job passed its first for four weeks, and cut that off on each night. No release had this.

**Cause.** All jobs whose hours ended no later than the overtaken one's were sorted by their ends, though they had lost nothing.

**Fix.** Only an overtaken job moves. It goes forward until it meets one whose hours end sooner. If a job before that one uses up its hours again, the sooner one has lost its own too, and both then move. That [proved wrong](overtaken-job-stays-behind-long-one.md).

**Test.** `an_overtaken_job_leaves_the_others_in_their_order`.
