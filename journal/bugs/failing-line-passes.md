# A command went on after a line that had failed

Scripts: `failing-line-passes`, `and-before-semicolon-passes`, `check-spoils-pipestatus`, `checks-fail-sound-commands`, `brackets-in-sql-turn-checks-off`. **Found by** an independent test of the file of jobs, by a model.

**How it showed.** `cd missing && cat dump` before another line gave a dump without that part, and exit 0.

**Cause.** `bash -e` passes over a failure before `&&`, and inside `$(...)`.

**Fix.** Each whole command, as `bash -n` finds them, is followed by a check of its status, and `inherit_errexit` is set. Bodies of `if`, `for` and functions keep bash's rules, and the manual says so.

That first fix checked only after a whole line, so a later test found the same before `;`, and inside `( )` and `{ }`. Now each `;` and line end is
a candidate. It counts if the text up to it parses once the open groups are closed, still parses with the check, and doesn't with a second `;`.
Loops and functions are left alone, since `[ -f $x ] && ...` is an idiom there.

A test of that second fix found four faults in it. Under `set +e` the check overwrote `PIPESTATUS`, so a script that looked at it took a broken dump for sound. No command keeps both that
and `$?`, so none is put in after a `set +e` that stands at a command's place. Checks reached into functions that were defined in a group, and followed a loop whose last test had failed. And a
here-document of 300 lines took half a minute to judge. The mend for functions then took `now()` in quoted SQL for one, and dropped the checks, so bash now judges that too.

**Test.** `commands::run::shell`.

**Not chosen.** A `DEBUG` trap, which can't tell a failed condition from a failed line.
