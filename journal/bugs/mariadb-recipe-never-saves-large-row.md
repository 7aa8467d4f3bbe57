# The MariaDB recipe never saved a database with a large value

Found by an independent test of jobs and recipes, by a model.

**How it showed.** A value of 30 MB failed its dump every night.

**Cause.** `mariadb-dump` has a limit of its own, of 24 MiB.

**Fix.** The recipe raises it to 1 GB.

**Test.** `databases::mariadb::restoring::the_whole_server_gets_back_the_bytes_that_were_there`.
