# A command went on after a line that had failed

Scripts: `failing-line-in-loop-passes`, `check-cuts-list-short`, `failing-line-left-of-and-passes`, `failing-line-passes`, `and-before-semicolon-passes`, `check-spoils-pipestatus`, `checks-fail-sound-commands`, `brackets-in-sql-turn-checks-off`. **Found by** an independent test of the file of jobs, by a model.

**How it showed.** `cd missing && cat dump` before another line gave a dump without that part, and exit 0.

**Cause.** `bash -e` passes over a failure before `&&`, and inside `$(...)`.

**Fix.** Each whole command, as `bash -n` finds them, is followed by a check of its status, and `inherit_errexit` is set. At first the bodies of `if`, `for` and functions kept bash's rules.

That first fix checked only after a whole line, so a later test found the same before `;`, and inside `( )` and `{ }`. Now each `;` and line end is
a candidate. It counts if the text up to it parses once the open groups are closed, still parses with the check, and doesn't with a second `;`.
Loops and functions are left alone, since `[ -f $x ] && ...` is an idiom there.

A test of that second fix found four faults in it. Under `set +e` the check overwrote `PIPESTATUS`, so a script that looked at it took a broken dump for sound. No command keeps both that
and `$?`, so none is put in after a `set +e` that stands at a command's place. Checks reached into functions that were defined in a group, and followed a loop whose last test had failed. And a
here-document of 300 lines took half a minute to judge. The mend for functions then took `now()` in quoted SQL for one, and dropped the checks, so bash now judges that too.

By then the manual's exception had grown to all loops, `case`, quotes and deep groups, and `for db in a b; do dump $db > tmp && mv tmp $db; done` still saved a stale dump with exit 0.
The mistake was to judge the text before a place, which meant guessing how to close what is open. A rewrite, since undone, went as follows. The search starts from each `&&` and `!`, and tries a word in the whole script, at any depth.
Only the idioms that ask a question are left alone, and only in a body. The cost: `grep -q x f && b` in a loop or function now fails the job, as it does outside.
The tests' sound scripts used `false && true` for such a question, and now use tests; the old forms are among those that must fail.

A test of that found five faults (`continued-line-is-cut-in-two`, `and-before-here-document-is-cut`, `failed-dump-taken-for-question`, `question-in-loop-fails-job`, `long-command-takes-square-to-read`).
The worst put the check between an `&&` or `|` and the command after a backslash or a here-document, which then ran though the dump had failed. A list now ends where it could be put in braces, which bash judges on the whole script. A `$?` counts only in the next
command, an `exit` only as one, and more forms of a test are known. `[ -f x ] && a && b` still fails the job when the test does, since nothing tells that from a failure of `a`.
Braces alone weren't enough: they paired with those of `a && { b; c; }`, so the list must also fit between `if` and `then`. Random nested scripts, each beside a copy that its generator had
given the checks, then ran alike.

**That rewrite was undone.** The next test found that a check ends only the subshell that it is in. So `for db in $(for d in a b; do grep -q $d f && echo $d; done)` lost databases with exit 0 and no fault
at all, which is worse than the bug. Its last form is in the commit "Judge a job's outermost lists without a search for bodies". Our random scripts had no substitution whose status is dropped.

**The end of it.** Bodies kept bash's rules, and the checks that stayed cut a plain `$([ -f x ] && a; b)` short. An independent test then showed that no check can work left of `&&`. Now
[nothing is put into the text](../commands-run-as-written.md).

**Test.** `script::tests` in the crate `jobs`, and `jobs::commands` among the cluster's tests.

**Not chosen.** A `DEBUG` trap, which can't tell a failed condition from a failed line.
