# A `$( )` among a command's arguments died unseen

It has [since been fixed](dropped-status-and-unwatched-trap.md). This entry has the attempts that failed.

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** It met an unset variable under `set -u`, or was killed. The job exited 0 with a short dump.

**Cause.** Bash drops its status, and runs no `ERR` trap for such an end.

**What was tried.** Every substitution whose status is dropped was named, and flawed its job's snapshots. That closed the gap, but also caught each harmless `echo $(date)`. A second independent test showed a worse
bug: with all snapshots flawed, those with torn files expired the last whole one. Exit code 3 without a flaw avoided that, but would still have alarmed every night for jobs that follow the manual of 0.5.0. Both were undone.

A fix must see at run time how the subshell has ended. So an inherited `DEBUG` trap was tried on bash 5.2, which marked each subshell's start and gave it an `EXIT` trap to mark its status.

| Script | Marks |
|---|---|
| An unset variable in `echo "$( )"` | Status 1, as wanted |
| The sound `x=$(false) \|\| x=a` | The same |
| SIGKILL in `echo "$( )"` | No end, as wanted |
| The sound `x=$(exec a)`, and the sound `seq 2 \| while read x; do :; done` | The same |
| SIGTERM in `echo "$( )"` | Status 0 |

So it would fail sound jobs, and still miss a stopped one. The `set -T` that it needs also ran a function's `RETURN` trap early.
Only the parent knows the status, and only within the same word. A check there would have to be spliced into the text, which [went wrong before](../commands-run-as-written.md).
