# A run that overlapped a forced one undid it

Found by an independent test of a host's backups, by a model.

**How it showed.** The regular run began while `--force` was reading. It became the parent of all later backups, which kept the old bytes.

**Cause.** The parent was the run that began last, and no record said that it was forced.

**Fix.** From level 6 each record names the last forced run that it descends from, and the parent is the newest of those with the latest
one. The ledger also shows a backup the last three snapshots that the newest may not have seen. The overlapping snapshot is still `latest`
until the next backup.

**Test.** `choosing::a_forced_run_is_the_parent_though_another_began_while_it_read`.
