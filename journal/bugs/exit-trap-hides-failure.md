# An `exit` in a trap let a broken dump pass

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** With `trap 'rm -f lock; exit $?' EXIT`, a dump that failed left of its last `&&` was saved with exit 0.

**Cause.** The search took the script's last status as seen, and the trap replaced it with that of `rm`.

A second test hid failures with `exec`, with escapes, and with the `exit` of a variable that had another status. A third did so with `trap 'rm -f lock; exit' ERR`, and had a stopped dump saved under the same trap for `TERM`.

**Fix.** Reading a trap's text was tried first. Naming every `exit` that isn't shown to keep the status gave false alarms on four common idioms, and a narrower rule missed the cases above.
So a function named `trap` now has each trap begin with a mark of why it runs: a status that isn't zero, a failed command, or a signal that stops. The job's text stays as it is, and the function also covers files that it reads with `source`.

**Cost.** A trap can no longer accept a failure. At first it could after `set +e`, and an independent test, by a model, then hid a script's own `exit 2`. A command that outlives a `TERM` by a trap counts as failed. `PIPESTATUS` and `$_` are lost inside a trap.
In a script that may set a trap, a bare `declare -f` prints the function too, which dash refuses.

**What was left,** until [a later fix](dropped-status-and-unwatched-trap.md). A subshell's status may be one that the script goes on to handle, and a signal may come from the script itself. So those traps get no mark. An `EXIT` trap there is named if it ends in its only `exit`, and that has `0`, or `$?` after another command.
`builtin trap`, and `trap` in POSIX's mode, pass the function by.

**Test.** `no_trap_makes_a_success_of_a_failure` and `traps_do_what_they_do_in_plain_bash`, in `script::tests`.
