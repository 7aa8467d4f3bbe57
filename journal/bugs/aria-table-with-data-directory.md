# An Aria table with a `DATA DIRECTORY` fails the recipe for MariaDB

Open.

**Found by** an independent test of jobs and recipes, by a model.

**How it shows.** The job fails with `Too many levels of symbolic links`, and saves no database. The earlier recipe, which dumped SQL, saved that table.

**Cause.** The table's data file is a link, which `mariadb-backup` 10.11 refuses to follow for Aria, though it does for MyISAM. It has no option for that.

**What was tried.** With `--tables-exclude` the rest is saved. But a recipe that left such tables out by itself would exit 0 without them, so the guide leaves that step to the user. `ALTER TABLE` ignores a new `DATA DIRECTORY`.

**Test.** The script `aria-table-fails-mariadb-recipe` expects the failure.
