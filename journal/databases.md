# Databases

MariaDB and PostgreSQL are kinds of job: a base each hour, a log each minute, and restores of one database to any second.
They were [taken out](taking-features-out.md) before any release had them.

## What was chosen

| | MariaDB | PostgreSQL |
|---|---|---|
| Base | A volume's snapshot under `BACKUP STAGE BLOCK_COMMIT`, or else our own dump of each database | A volume's snapshot, or else an archive for each database, within `pg_backup_start` |
| Log | The binary log | The WAL, read under a slot |
| Replay | A scratch server's replica applier, filtered to the database | A scratch server under a random user id |
| Swap | One compound statement around one `RENAME TABLE`, with a marker table | Renames in one transaction |

A restore always loads a dump beside the live database, so the live server never takes foreign files. A customer's dump is loaded
with that customer's rights. A window's bases and a dropped database's last copy are kept as spared parts of a comparison.

## Dead ends and surprises

- `mariadb-backup` was the old recipe. One damaged or locked table failed the whole job.
- A copy through a temporary table rounds a `FLOAT`'s default, and `DEFAULT()` is null on an empty table.
- `innodb_force_recovery=1` gives up on all new tables once one file is missing. So a checkpoint comes first, and the whole server is the fallback.
- `innodb_log_checkpoint_now` never returns under load. It is polled, and then killed.
- `recovery_target=immediate` fails on a base from a standby.
- An `UPDATE` that sets each column to itself didn't bring back a generated column that depends on the time zone.
- `RENAME TABLE` isn't allowed under `LOCK TABLES`, and can't move a table with triggers. So the swap [hides such tables](bugs/mariadb-swap-runs-without-triggers.md).

## Timings

`scripts/measure-databases CAIRN KIND` makes 500 databases and changes some each hour. These are from one run on a very busy
machine, so the times are rough. The ranges are of three hours.

| | MariaDB, 2.1 GB | PostgreSQL, 4.8 GB |
|---|---|---|
| First backup by the server's own tool | 46 s, 399 MB | 158 s, 909 MB |
| First base from a volume | 15 s, 420 MB | 54 s, 450 MB |
| An hour by the server's own tool | 7 to 9 s, 5 to 39 MB | 53 to 79 s, 205 to 219 MB |
| An hour's base from a volume | 9 to 17 s, 11 MB | 7 to 10 s, 11 to 32 MB |
| An hour's base without a volume | 17 to 56 s, 11 to 12 MB | 10 to 12 s, 6 to 27 MB |
| An hour's log | 0.2 to 0.4 s, 1.3 MB | 1 to 1.4 s, 18 to 21 MB |
| Restoring a small database | 0.6 to 4.2 s | 2.6 to 4.5 s |

So MariaDB's hourly base is slower than `mariadb-backup`'s incremental one.

The seeded test with 500 databases and 60 days (`CAIRN_SEEDS=1`) passed once for each server, in 26 and 25 minutes.

## The faults of 0.6.0's recipes

The scripts that showed them read the recipes from the manual, so they can't run any more. These tests in `jobs::databases` put each fault to the jobs.

| Fault | Test |
|---|---|
| Tables that are swapped, imported again or dropped with their database go missing | `tables_that_are_replaced_during_the_job_are_saved`, `a_partition_that_aria_gains_*` |
| A CONNECT table comes back empty. A damaged table, a copied folder or a lock costs every database | `a_lock_or_damage_costs_only_its_database_and_what_cant_be_saved_is_named`, with FEDERATED for CONNECT |
| Others wait behind a lock or a slow `UPDATE`. A stalled upload fails the job | `no_other_customer_waits_behind_a_lock_or_a_stalled_cluster`, `a_lock_that_keeps_the_volume_from_being_used_costs_only_its_database` |
| A row above the limit on packets empties the live table | `every_value_comes_back_*`, with 9 MB under the default limit |
| The second server lacks the files' settings, or runs out of open files | `the_scratch_server_has_the_settings_that_the_files_need`, with 100 tables and 64 files |
| A load that is cut short exits 0 | `a_damaged_backup_changes_nothing` |
| PostgreSQL's roles don't load | `a_new_server_gets_every_database_and_account` |
| A second PostgreSQL is left out | `a_second_server_is_saved_too_and_a_stopped_one_is_named` |

## Known issues that stay

| Issue | Why no small fix is safe |
|---|---|
| A table that won't open stops a restore in place | The server can't rename it. Dropping it would destroy what a repair might save |
| The kept copy's keys to other databases | The undo would have to add them again, which by MariaDB's rules can rename the index that the server made for a key. Dropping them before the swap lets the parent's deletes go unchecked if the swap then fails |
| A locked database is called a loss | The loss is what keeps its last copy from expiring. Another wording needs a new field in the snapshot's record |
| Generated columns in UTC | Each row may have been written in another session's zone. A load in any zone but UTC can't name the hour that a change of clocks repeats |
