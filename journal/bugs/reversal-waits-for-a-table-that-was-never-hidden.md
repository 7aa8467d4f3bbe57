# A failed swap kept a table's readers waiting

Found by an independent test, by a model.

**How it showed.** A transaction began on a late table while MariaDB's tables were being hidden. The restore gave up, as it should. But that table's readers then waited until the transaction ended, which the code allowed for 300 seconds.

**Cause.** Since tables are hidden one by one, a hiding can fail halfway. The reversal showed every table, and `RENAME TABLE IF EXISTS` locks the new name even if there is nothing to rename.

**Fix.** A table is shown only if it is hidden.

**Test.** `a_swap_that_gives_up_hiding_does_not_wait_to_show_the_table_that_it_never_hid`.

**What is left.** The reversal still tries to make that table's triggers, which exist, and waits up to ten seconds for each. That is a known issue.
