# The manual's recipes for databases dropped data

Also: `pg-recipe-dumps-one-database`, `mariadb-recipe-drops-database`, `mariadb-recipe-drops-history`.

**Found by** an independent test of the file of jobs, by a model.

**How it showed.** With exit 0: PostgreSQL's templates and closed databases weren't dumped, every dump held one database if `PGSERVICE` named one, MariaDB's `café` was dropped under latin1, and versioned tables lost their history.

**Cause.** The list left them out, `PGDATABASE` is libpq's weakest setting, `grep` drops a line that isn't text, and `--dump-history` was missing.

**Fix.** The recipes list all but `template0`, pass a quoted `dbname`, filter in SQL, end items with a zero byte, and dump history. `pg_dump` waits half an hour for a lock at most.

**Test.** `jobs::databases::postgres::the_recipe_saves_or_names_every_database`, and `the_whole_server_gets_back_the_bytes_that_were_there`.
