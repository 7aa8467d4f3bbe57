# An `exit` in a trap let a broken dump pass

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** With `trap 'rm -f lock; exit $?' EXIT`, a dump that failed left of its last `&&` was saved with exit 0.

**Cause.** The search took the script's last status as seen, and the trap replaced it with that of `rm`.

**Fix.** An `exit` in a trap is named, unless it has no argument, a number above zero, or the variable in which the trap first kept `$?`.

**Test.** `script::tests::a_trap_is_doubted_if_it_can_make_a_success_of_a_failure`.
