# A short-lived database fails a backup

**How it shows.** An independent test of backups, by a model, found it. A small SQLite file is made during a backup, is read, and is removed before the last look. The copy is sound, but the backup exits 3.

**Cause.** The last look can't compare a database that has gone with its logs, so it names it.

**A fix that was undone.** 74d5b52e kept a copy that had no log when it was opened, and left out whatever was saved under its logs' names. The next independent test showed that this dropped an unrelated `work-journal` beside `work`, with exit 0.
That is worse than the false alarm. Another attempt should drop only the parts that the last look finds absent, and cover a database that goes while it is read again.

**State.** It is a known issue, and has no test yet.
