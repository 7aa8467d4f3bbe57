# A purge could go on for ever beside a lost pack

**Found by** an independent test of collection, by a model, from reading the code. It wasn't shown on a running cluster.

**Cause.** `gc --purge` began another round while any pack was deferred and the last round had retired any. A lost pack is
always deferred, and a busy cluster has new garbage for each round.

**Fix.** From the third round on, another follows only if fewer packs were deferred than in the round before. Otherwise the
purge ends, and exits with 3.

**Test.** `a_purge_goes_on_while_it_gains_and_ends_beside_a_lost_pack_however_much_new_garbage_comes`.
