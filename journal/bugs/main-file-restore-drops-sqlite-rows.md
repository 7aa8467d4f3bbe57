# A restore of a database alone lacked the rows in its log

**How it showed.** An independent test of restores, by a model, found this. `restore --path app/shop.db` gave one of 100 saved rows.

**Cause.** Only the chosen name was restored.

**Fix.** A `--path` that names a database also chooses its saved logs, and `dump` exits with 3.

**Test.** `a_chosen_database_comes_with_its_saved_log_or_that_is_named`, in `crates/cairn/tests/cluster/reading/accounting.rs`.
