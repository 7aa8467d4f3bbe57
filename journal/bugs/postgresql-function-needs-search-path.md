# A PostgreSQL function that relied on the search path stopped a restore

Found by an independent test, by a model.

**Cause.** `pg_restore` and `vacuumdb` run without a search path.

**Fix.** A failed load is tried again with the database's own, and the statistics are optional.

**Test.** `a_function_may_rely_on_the_search_path_and_a_database_that_wont_load_costs_no_other`.
