# A `$( )` among a command's arguments died unseen

Open.

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** It met an unset variable under `set -u`, or was killed. The job exited 0 with a short dump.

**Cause.** Bash drops its status, and runs no `ERR` trap for such an end.

**What was tried.** Every substitution whose status is dropped was named, and flawed its job's snapshots. That closed the gap, but also caught each harmless `echo $(date)`. A second independent test showed a worse
bug: with all snapshots flawed, those with torn files expired the last whole one. Exit code 3 without a flaw avoided that, but would still have alarmed every night for jobs that follow the manual of 0.5.0. Both were undone.

A fix must see at run time how the subshell has ended. An inherited `DEBUG` trap could mark each subshell's start and end. That wasn't built.

**Test.** The script `substitution-among-arguments-hides-failure` expects the failure.
