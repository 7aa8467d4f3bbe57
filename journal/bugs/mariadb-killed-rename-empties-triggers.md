# An orderly stop of MariaDB during a swap left a table unreadable

Found by an independent test, by a model.

**How it showed.** `SIGTERM` to the server, or `KILL` of the swap's session, left one table's `.TRG` file empty in 4 of 11 tries. Each statement on that table then failed
with error 1343, and its trigger was gone. If it was still hidden, every restore on the server failed. `kill -9` of either program did no harm.

**Cause.** The swap [hid and showed](mariadb-swap-runs-without-triggers.md) all tables with one `RENAME TABLE` each. MariaDB 10.11 takes back a killed rename of several tables
in the killed session, can't parse their triggers there, and writes the file without them. Without Cairn, that form broke at the first and at the third kill. A rename of one table survived 145.

**Fix.** No statement that renames a table with triggers renames anything else. The rename that moves the tables is as it was, as they have no triggers then. Three things follow.

- Each rename could wait two seconds for its lock. So hiding first tries without waiting, counts only the time that it then waits, and gives up at ten seconds in all.
  A deadline by the clock would fail a database of many tables, or a slow machine.
- A table that another session made under a hidden one's name is set aside by a statement of its own. That session may make it again before the next, so the step has nine tries, each with its own name.
- Some tables may be hidden while others aren't. A write whose trigger needs a hidden table then fails, as one does whose trigger needs a view. An engine without transactions keeps the row of such a failed write.
  An independent test, by a model, saw that in five of six restores beside a busy writer, and never with InnoDB. It is a known issue. Showing such tables last would narrow it, but not if one's trigger writes to another.

With the fix, 49 stops of the server and 66 kills of the session, aimed at the hiding and at the showing, did no harm.

**Test.** `tables_are_hidden_and_shown_one_by_one_and_a_swap_that_is_killed_among_them_is_finished` kills the swap between two tables, and reads each rename in the binary log.
No test can aim a kill inside one statement, so this one checks the rule and not the server's bug.
