# A `<( )` that died gave a short dump with exit 0

Found by an independent test of jobs and recipes, by a model.

**How it showed.** It was killed, or met an unset variable under `set -u`.

**Cause.** Bash drops its status, and runs no trap in either case.

**Fix.** Every `<( )` is named as a line that could fail unseen, so such a job exits 3 until it is rewritten. The same gap remains for a `$(
)` among a command's arguments, since naming those would flaw nearly every script.

**Test.** `script::a_process_substitution_that_dies_unseen_is_doubted`.
