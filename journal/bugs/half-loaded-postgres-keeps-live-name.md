# A half-loaded PostgreSQL database kept the live name

**Found by** an independent test, by a model.

**How it showed.** After a hang-up or a crash during the load, `shop` was the backup's rows without their keys. The same block couldn't replace `template1`.

**Cause.** The load ran under the live name, and the trap that should undo that needed a server that answers and a database that nobody uses. The block itself was connected to `template1`.

**Fix.** [The copy loads under another name, and one transaction swaps them](../database-recipes.md#the-ways-back). The block connects to another database than the one that it replaces.

**Test.** `a_replacement_that_is_killed_leaves_the_live_database_and_can_be_run_again`, `a_replacement_has_the_databases_own_settings_and_no_text_in_it_is_changed` and `a_new_server_gets_every_role_and_database_even_one_that_is_read_only`.
