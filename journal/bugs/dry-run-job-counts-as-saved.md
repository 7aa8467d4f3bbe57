# A job with `--dry-run` counted as saved

**Found by** an independent test of the file of jobs, by a model.

**How it showed.** `after` was told `saved`, and cleared files that were in no snapshot.

**Cause.** `options` took any option.

**Fix.** The file refuses that one.

**Test.** `commands::run::file::each_mistake_is_found_on_its_line`.
