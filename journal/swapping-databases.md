# A database and its logs are swapped behind a placeholder

An SQLite database is up to four files, and Linux renames one at a time. A restore that was killed between two renames left a database that opened without an error and
had one row, where the snapshot had 50 and the live one 80. An undo had the same gap, and a full disk or a visitor's request could fall into it.

## The decision

All drafts are written first. A placeholder then takes the database's name in one exchange, the parts are judged again, the logs change, and the database takes its name last.
A program that had opened the database before shows as a writer of the file that was taken, and all goes back. One that comes later fails to open it.

The placeholder is a symlink to a path below `/dev/null`. Its target marks it, so any later restore or undo knows it, and replaces it whatever `--overwrite` says.

`swap.rs` does this for an undo, and for a restore that sets nothing aside. A pass that [sets files aside](setting-aside.md) takes the same steps with its records, so the
placeholder returns first and leaves last when that pass is taken back. A database without logs on either side is still replaced by one rename.

## The options

These were judged from SQLite's documented behaviour, and only the chosen one was built.

| Option | Why not |
|---|---|
| Order the renames well | No order helps. Either database is wrong without its own log |
| Leave the name free | A program makes an empty database, and SQLite then discards the log beside it |
| A small file that isn't a database | SQLite recovers a hot journal or a log before it reads the header, so it would write the log into that file and remove it |
| A folder | A plain rename can't put a file in its place, and shares have no exchange |
| Take SQLite's locks | They end with the process, so they don't outlast a kill |
| Apply the log, and restore one file | The restored bytes would differ from the saved ones, and an encrypted database needs its key |

## What is left

- A file system without symlinks gets the old order, in which no database lies beside another's log, but may lack its own.
- Where the target had no such database, its files are added one by one, [and the database last](bugs/killed-restore-adds-database-without-log.md) unless it is encrypted.
- On a share, a program that has the database open can't be seen.

## Who may destroy

The functions that replace or delete a name of the target take a `Clearance`. Only the checks of keys, leftovers, links, flaws and damage make one. A database passes the same checks
as a whole, before its swap. Patterns are applied before, as
an excluded name never reaches a writer or the pruner's removal. Writers are checked in the step itself, since a value that was made earlier would be stale.
