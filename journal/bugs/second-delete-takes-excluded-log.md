# A second `--delete` took a log that the backup had left out

**How it showed.** An independent test of restores, by a model, found this. The first restore kept an excluded log as `db-wal.aside-XXXX`. The second deleted that, with exit 0.

**Cause.** The new name no longer matched the pattern.

**Fix.** `--delete` also judges a file that a restore has kept beside its name by the name that it had. One whose name may have been cut short stays.

**Test.** `a_log_that_the_backup_left_out_is_not_deleted_under_the_name_that_it_is_kept_by`, in `crates/cairn/tests/cluster/reading/databases.rs`.
