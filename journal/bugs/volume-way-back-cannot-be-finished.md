# The way back from a volume snapshot couldn't be run again

**Found by** reading it, after two other ways back had failed when they were cut off.

**How it showed.** It was never seen in use. Cut off between its two moves, the block left no data folder, and a second run failed on that.

**Cause.** It took for granted that the live folder exists, which also isn't so once that has been lost.

**Fix.** It moves the live folder aside only if there is one.

**Test.** `it_starts_from_a_dump_and_from_a_snapshot` stops the block after its first move.
