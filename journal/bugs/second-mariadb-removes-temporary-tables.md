# The guide's second MariaDB removed other servers' temporary tables

**How it showed.** A test of the guide's way back failed once in CI: `mariadb-dump` couldn't delete a `#sql-temptable` file in `/var/tmp`.

**Cause.** A MariaDB that starts removes every `#sql*` file in its `tmpdir`. The guide started its second server with `--no-defaults`, so it shared that folder with the live server, and in CI with other tests' second servers.

**Fix.** The second server's `tmpdir` is its own data folder.

**Test.** The tests of the guide run its commands side by side. None forces the moment.
