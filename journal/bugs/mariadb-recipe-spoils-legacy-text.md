# The MariaDB recipe destroyed text in old character sets

Found by an independent test of jobs and recipes, by a model.

**How it showed.** UTF-8 that a site kept in a `cp1251` table came back with `?` for each byte that the code page lacks. Loading also
stripped comments and carriage returns from procedures, and stopped at a column whose default is a sequence.

**Cause.** The dump converted every column to `utf8mb4` and locked each table for loading, and the client wasn't in binary mode.

**Fix.** A database with such columns is dumped unconverted, and `sed` marks what must load as text. The load has `--binary-mode
--comments`, and the dump `--skip-add-locks`.

Two other ways failed. With only `--default-character-set=binary`, every `UUID`, `INET4` and `INET6` value came back as `NULL` on MariaDB
10.11, and a `latin1` `ENUM` with an umlaut came back empty. Dumping definitions and rows in separate sessions was built next, and a second
independent test broke it: a table that was created in between made the dump unloadable, and sequences fell behind their rows.

An `ENUM` label that the server itself prints with `?` was still lost, and UTF-16 text whose bytes spell an IP address was marked
wrongly. So the recipe [now uses `mariadb-backup`](mariadb-dump-is-not-exact.md).

**Test.** `databases::mariadb::restoring::the_whole_server_gets_back_the_bytes_that_were_there`.
