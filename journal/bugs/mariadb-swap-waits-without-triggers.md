# A failed restore left MariaDB ten seconds without its triggers

Found by an independent test, by a model.

**Cause.** The swap dropped the triggers, and then waited for an open transaction.

**Fix.** It first waits until it can lock all tables. [A later fix](mariadb-swap-runs-without-triggers.md) closed the shorter gap. It also names a table that won't open.

**Test.** `a_swap_waits_with_the_triggers_in_place_and_names_a_table_that_wont_open`.
