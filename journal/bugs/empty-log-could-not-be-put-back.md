# An empty SQLite log couldn't be put back

**How it showed.** A restore set aside a leftover `db-journal` or `db-shm`, and added `db`. Putting back then said that something had changed, and every later restore failed.

**Cause.** Added logs were recorded, but an added database wasn't, so it passed for somebody's later work.

**Fix.** Any added part is recorded if the folder has or had another part.

**Test.** `a_log_without_data_goes_back_though_its_database_was_added`.
