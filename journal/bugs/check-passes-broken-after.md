# `--check` passed files that could never work

Scripts: `check-passes-broken-after`. Found by an independent test, by a model.

**How it showed.** An `after` lacked its `fi`, so the service that `before` stopped stayed down. And `paths = ["/home/*"]` saved no home.

**Cause.** Nothing parsed a command before it ran, and a missing path may appear later.

**Fix.** `--check` has bash parse each command, and refuses a path with a wildcard that names no file. A run parses a job's commands before it starts any.

**Test.** `a_syntax_error_fails_the_check_and_keeps_only_its_job_from_starting` and `a_mistake_that_costs_only_its_job_fails_the_check_and_not_the_run`.
