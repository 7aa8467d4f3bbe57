# The recipes for databases fail loudly

## The problem

0.6.0's recipes were tested on a quiet server with default settings. On a shared one, the job for MariaDB lost 11 of 51 tables that were changed while it ran, with exit 0. Four of the ways back damaged data, because they were bare lines at a prompt.

The rule is now that a job that lacks a table, a database or a server doesn't exit 0, and that a way back that fails leaves the live data and doesn't exit 0. The manual recommends a volume snapshot first.

## Tables that are replaced during the job

`mariadb-backup` 10.11 copies tables other than InnoDB's at the end, and then replays the server's `ddl.log` over those copies. Blocking changes of schema for the whole job would stall every customer, so the recipe reads that log afterwards.

| Rule | Tried on | Lost | Lost without a word |
|---|---|---|---|
| Any `ALTER` that keeps the name is safe, and so is dropping or renaming an InnoDB table | 81 tables: nine changes, from and to three engines | 25 | 3 |
| The same, but the `ALTER` must keep the engine too | 700 tables, with one to three random changes each | 68 | 0 |

The three were MyISAM or Aria tables that became InnoDB's, and were then dropped or renamed. A prototype that listed the bad lines had the same hole, so the rule lists the safe ones. It also fails jobs that have lost nothing, as when a MyISAM table is dropped for good.
This check is part of `dump`, so that no snapshot is made. One that lacked tables would become `latest`, and expire sound ones.

## What can never be saved

A CONNECT table or a second server is there every night. Failing the dump would then save nothing, so these checks are in `after`, which fails the job and keeps its snapshot.

## Waits

| Option | Result |
|---|---|
| `--startup-wait-timeout=30` | It covers only the first of the locks, and waits for every running query, even a `SELECT`. A busy server would fail each night |
| A watcher that sends SIGTERM | With its output stalled, `mariadb-backup` kept its lock, and a writer timed out after 25 s |
| A watcher that sends SIGKILL | Chosen. It asks each second who waits for the backup lock |

The watcher is a stage of the pipeline, since the jobs' checker rightly names a command in the background. PostgreSQL's recipe has the same watcher, on `pg_blocking_pids`. It sends SIGTERM, on which `pg_dump` cancels its query.

## The ways back

The live data isn't touched until the copy is whole, and the switch is one step, or is finished by running the block again. The first version moved the live data aside and relied on a trap to put it back. A hang-up, a crash and Ctrl-C each defeated that.

- **PostgreSQL** loads from a file, under another name, and swaps the names in one transaction. A dump creates its database by name, so `sed` changes that name in the dump's entries for the database itself. A dump without `--create` would need no editing, but lacks the database's encoding, grants and settings. Renaming on a scratch server would load everything twice. Neither was built.
- **The whole of MariaDB** is copied into a folder inside each folder that the server uses, so that every move is one rename, on a mount point too. A link records that the switch has begun, and the folders' modes lock the server out until it has ended. The work folder was hidden at first, which [made every later backup impossible to unpack](bugs/hidden-folder-stops-mariadb-unpacking.md). Pointing `datadir` at the restored folder would be atomic, but a job with the old path would then save stale files.
- **One MariaDB database** is copied into a new one table by table, and each table's checksum is compared. No one character set gives every table back, so a table that differs is copied again as binary. What still differs, such as a `FLOAT`, is named. A default that draws on a sequence still names the original database, on purpose: pointed at the copy's, a swapped table would repeat numbers, and break when the copy is dropped.
- **A volume's files** are restored beside the live folder. The first draft used `--strip-prefix`, which leaves the new folder root's, and MariaDB didn't start.
