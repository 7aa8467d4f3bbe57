# An `exit` in a trap let a broken dump pass

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** With `trap 'rm -f lock; exit $?' EXIT`, a dump that failed left of its last `&&` was saved with exit 0.

**Cause.** The search took the script's last status as seen, and the trap replaced it with that of `rm`.

**Fix.** An `EXIT` trap is named if it ends in its only `exit`, and that has `0`, or `$?` after another command. Naming every `exit` that isn't shown to keep the status gave false alarms on four common idioms.
So a trap that ends in `exec`, or in the `exit` of a variable with another status, still hides a failure.

**Test.** `script::tests::a_trap_is_doubted_if_it_makes_a_success_of_a_failure`.
