# Over 64 rotten packs in a row stop a fill

Found by an independent test of the fixes to the mirror, by a model.

**How it showed.** S3 failed the reads of 70 of 76 packs. Each fill exited 1 with no snapshot. With 60 it took all, and its check named the damage.

**Cause.** `Patience::judge` took so many verdicts in a row for an outage behind a cache. A fill reads in the order of pushes, so a lost volume's packs are neighbours.

**Fix.** At that limit it lists the packs, and reads a byte of about a thousand from all over. One that can be read shows rot. If fewer are left, a reader gives each its own verdict.
So an outage behind a cache now takes longer to end a command on a small mirror, which names those packs as damaged.
At first a push did the same. A test of this fix, by a model, failed the index and all 100 packs for minutes, and the push sent everything again and committed an index without them. A push now needs a pack that can be read.

**Tests.** `any_number_of_packs_in_a_row_may_rot_unless_a_cache_gives_all_that_can_be_read` and `a_push_changes_nothing_while_the_index_and_all_of_many_packs_fail`.
