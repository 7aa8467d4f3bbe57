# A command went on after a line that had failed

Scripts: `failing-line-passes`, `and-before-semicolon-passes`. **Found by** an independent test of the file of jobs, by a model.

**How it showed.** `cd missing && cat dump` before another line gave a dump without that part, and exit 0.

**Cause.** `bash -e` passes over a failure before `&&`, and inside `$(...)`.

**Fix.** Each whole command, as `bash -n` finds them, is followed by a check of its status, and `inherit_errexit` is set. Bodies of `if`, `for` and functions keep bash's rules, and the manual says so.

That first fix checked only after a whole line, so a later test found the same before `;`, and inside `( )` and `{ }`. Now each `;` and line end is
a candidate. It counts if the text up to it parses once the open groups are closed, still parses with the check, and doesn't with a second `;`.
Loops and functions are left alone, since `[ -f $x ] && ...` is an idiom there.

**Test.** `commands::run::shell`.

**Not chosen.** A `DEBUG` trap, which can't tell a failed condition from a failed line.
