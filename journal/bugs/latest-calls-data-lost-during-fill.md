# `latest` called data lost during a fill

**How it showed.** An independent test, by a model, ran `restore latest --path` while a fill had yet to copy another
job's older snapshots. It failed with the code `corrupt`.

**Cause.** The search read each candidate's tree without a pin, so the ledger never got to say that it wasn't filled
yet.

**Fix.** It shares [the fix for a damaged candidate](other-jobs-damage-blocks-latest.md). An unfilled candidate that may
have the path is chosen, and its pin is refused with `needs_recovery`.

**Test.** `latest_passes_over_another_jobs_damaged_snapshot`, in `crates/cairn/tests/cluster/reading/hindered.rs`.
