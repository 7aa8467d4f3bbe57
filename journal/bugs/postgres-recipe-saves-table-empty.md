# The recipe for PostgreSQL saved a reloaded table as empty

**Found by** an independent test, by a model.

**How it showed.** A table had 100,000 rows at every instant, and none in the dump, with exit 0. The job had begun during `BEGIN; TRUNCATE; INSERT; COMMIT`.

**Cause.** `pg_dump` takes its snapshot before its locks, and a table's new file has no rows that the older snapshot can see.

**Fix.** The dump fails if a table's name leads to another file after it than before. It goes by name, since a table that is swapped in by renaming has another id.

**Test.** `a_table_that_is_rewritten_before_the_dump_has_locked_it_fails_its_database`.
