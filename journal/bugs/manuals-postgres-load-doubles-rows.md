# The manual's way to load a dump doubled a table's rows

Scripts: `manuals-postgres-load-doubles-rows`. Found by an independent test, by a model.

**How it showed.** The database still existed. `psql` printed errors, added the rows to a table without a key, and exited 0.

**Cause.** `psql` goes on after an error, here that of `CREATE DATABASE`.

**Fix.** The line has `-v ON_ERROR_STOP=1`, and the manual says to drop or rename the database first.

**Test.** The script, which reads the line from the manual.
