# Rows that were written during MariaDB's swap fired no trigger

**How it showed.** A restore in place, or its undo, dropped the triggers, renamed the tables, and made the triggers again. A row that came between those
statements was stored without its trigger, and the restore exited 0. The same held for a default that draws on a sequence. If the server crashed there, it lasted until the next job.

**Cause.** `RENAME TABLE` refuses to move a table with triggers to another database, and refuses to run under `LOCK TABLES` (`sql_rename.cc`). So no one lock spans the three steps.

**Options.**

| Way | Verdict |
|---|---|
| Queue the rename, and then a second lock, behind a lock in other sessions | A rename asks for its locks one by one, so writers pass it on every table but the first. The locks also end with a killed process |
| Make the new triggers beforehand, and swap within the database | A trigger's name is unique in its database, so one set must be renamed. That is a drop and a create, and a crash between them loses or doubles it |
| Hide the tables under other names meanwhile | Chosen. It needs no lock, so it holds through a kill and a crash. Writes fail where they might have waited |

**Fix.** A table never has its own name while it lacks a trigger or a default. A rename within a database takes the triggers along, so the swap first hides
those tables, and shows the new ones after their triggers and the routines are made. Other tables are swapped at once, as before. A view is missing or right, never wrong.

Three cases follow. An application may make a table anew on finding it missing, so such a table is set aside and named. A dump or a restore that meets a hidden table names it, and exits 3.
And the steps wait five minutes for a lock while tables are hidden, since a step that gave up would let them be shown too early.

The swap's one statement can pass `max_allowed_packet`, which failed the restore. Its session now gets a higher limit, as the load's does.

**Test.** `jobs::databases::swaps`. An open transaction holds the swap midway, and the test then writes, kills Cairn, or kills the server.
