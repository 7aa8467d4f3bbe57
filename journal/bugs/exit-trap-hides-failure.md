# An `exit` in a trap let a broken dump pass

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** With `trap 'rm -f lock; exit $?' EXIT`, a dump that failed left of its last `&&` was saved with exit 0.

**Cause.** The search took the script's last status as seen, and the trap replaced it with that of `rm`.

**Fix.** An `EXIT` trap is named if it ends in its only `exit`, and that has `0`, or `$?` after another command. Naming every `exit` that isn't shown to keep the status gave false alarms on four common idioms.

A second independent test, by a model, then hid failures with `exec`, with escapes, and with the `exit` of a variable that had another status. So the status is now marked at run time, before the trap can replace it.
A function does that after the script's last command. For a script that ends earlier, a function named `trap` puts the same call at the start of each `EXIT` trap. The job's text stays as it is.

**Still so.** In a subshell, a failure may be one that the script goes on to handle, so only the search applies there. And a `RETURN` trap would fire as the function `trap` returns. So a script that sets one, or reads
a file with `source`, gets only the mark after its last command.

**Test.** `no_exit_trap_makes_a_success_of_a_failure`, `traps_do_what_they_do_in_plain_bash` and `a_subshells_trap_is_doubted_if_it_makes_a_success_of_a_failure`, in `script::tests`.
`a_subshells_trap_that_ends_in_exec_hides_no_failure` expects what is left to fail.
