# Ctrl-C in the way back for MariaDB dropped live tables

**Found by** an independent test, by a model.

**How it showed.** With the data folder on its own file system, the server came back with 1,439 of 1,500 tables, and nothing was said.

**Cause.** Between file systems `mv` copies and then deletes, and the list that undid the moves got its entry only afterwards.

**Fix.** [The copy is made first, and the switch is renames that a second run finishes](../database-recipes.md#the-ways-back).

**Test.** `a_switch_that_is_cut_off_at_any_move_is_finished_and_loses_no_file`.
