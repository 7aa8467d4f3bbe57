# The dump of a read-only PostgreSQL database didn't load

Found by an independent test of jobs and recipes, by a model.

**How it showed.** The manual's command failed at the first `CREATE TABLE`.

**Cause.** `pg_dump --create` restores `default_transaction_read_only` before the tables.

**Fix.** The command overrides that setting for its own sessions.

**Test.** `databases::postgres::a_new_server_gets_every_role_and_database_even_one_that_is_read_only`.
