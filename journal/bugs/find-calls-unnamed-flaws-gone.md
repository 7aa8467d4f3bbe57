# `find` called unreadable files gone

**How it showed.** An independent test, by a model, made 1,000 files unreadable for a night. `find` called 776 of them
gone.

**Cause.** A record names only 32 KiB of flaws, and `find` looked only at the names.

**Fix.** If the next snapshot has flaws that it doesn't name, each file that it lacks is `unknown`.

**Test.** `find_calls_no_file_gone_that_may_be_among_the_unnamed_flaws`, in
`crates/cairn/tests/cluster/reading/hindered.rs`.
