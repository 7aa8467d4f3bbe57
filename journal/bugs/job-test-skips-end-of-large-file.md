# `job test` never read past a file's first 256 MiB

**Found by** an independent test of the known issues, by a model.

**How it showed.** Twelve tests passed over a dump whose end was rotten.

**Cause.** A file was read from its start until the budget ran out.

**Fix.** A file that doesn't fit gets a random stretch, which wraps around.

**Test.** `reading::output::a_test_restore_reaches_the_end_of_a_file_that_is_too_large_to_read`.
