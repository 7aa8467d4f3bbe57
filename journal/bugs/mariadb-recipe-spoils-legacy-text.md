# The MariaDB recipe destroyed text in old character sets

Found by an independent test of jobs and recipes, by a model.

**How it showed.** UTF-8 that a site kept in a `cp1251` table came back with `?` for each byte that the code page lacks. Loading also
stripped comments and carriage returns from procedures.

**Cause.** The dump converted every column to `utf8mb4`, and the client wasn't in binary mode.

**Fix.** A database with such columns is dumped in three steps: definitions, unconverted rows in one transaction, and then triggers and
events. The load has `--binary-mode --comments`.

Simply dumping with `--default-character-set=binary` was tried first, and is worse. On MariaDB 10.11 every `UUID`, `INET4` and `INET6` value
came back as `NULL`, and a `latin1` `ENUM` with an umlaut came back empty, all without an error.

**Test.** `databases::the_mariadb_recipe_gives_back_the_bytes_that_were_there`.
