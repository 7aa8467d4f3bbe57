# The MariaDB recipe didn't give back every value

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** The job and the load exited 0. `ENUM` values with emoji came back empty, and a `FLOAT` had six digits. The recipe's `sed` also changed UTF-16 text whose bytes spell an IP address.

**Cause.** `mariadb-dump` prints values and definitions as text, and the server's text for these isn't exact under any option. [The `sed`](mariadb-recipe-spoils-legacy-text.md) guessed at a column's type from its bytes.

**Fix.** The recipe saves the stream of `mariadb-backup`, which copies the tables' files. It costs a package and the bytes of the indexes. A restore needs the same version of MariaDB, and unpacks all databases to get one.
The loss of a small database is no longer flagged, as it has no file of its own.

A second independent test found that a restored table with a `DATA DIRECTORY` still linked to its live file. The steps now delete those links.

**Test.** `databases::mariadb::restoring::the_whole_server_gets_back_the_bytes_that_were_there`.
