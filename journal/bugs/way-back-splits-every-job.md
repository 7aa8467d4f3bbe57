# Going back to 0.4.0 split every job

Found by an independent test of upgrades, by a model.

**How it showed.** After one backup with the newer release under a held level, 0.4.0 began a new series, and `--end-after` forgot the old
one.

**Cause.** The record had the new recipe at any level.

**Fix.** Below level 5 it has the recipe that 0.4.0 knows.

**Test.** `inheriting::a_host_that_may_go_back_records_the_recipe_that_it_will_look_for`.
