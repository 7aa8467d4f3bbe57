# The manual's ways back damaged databases

**Found by** an independent test, by a model.

**How it showed.** A PostgreSQL dump that broke off loaded 39% of its rows, and a copy from a second MariaDB cut a live table from 99 rows to 2, both with exit 0. That copy also garbled `cp1251`. A crashed MariaDB applied its old redo log, from another disk, to the restored tables.
The roles didn't load, unpacking ran out of open files, and the second server called encrypted tables corrupt.

**Cause.** Each step was a bare line that wrote onto the live data, and assumed default settings.

**Fix.** [Each step stops at the first failure, and works beside the live data or puts it back](../database-recipes.md#the-ways-back). The manual's only other pipe from `cairn dump` goes to `tar`, which fails on a short or empty archive.

**Test.** `jobs::databases::mariadb::restoring` and `jobs::databases::postgres` run the steps as printed.
