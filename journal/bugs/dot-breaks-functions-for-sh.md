# A command that hands all its functions to `sh` fails

**Found by** an independent test of jobs, by a model.

**How it showed.** `sh -c "$(declare -f); f"` failed with "Bad function name" in a command that also had `tar -c .`. It had worked in 0.5.0.

**Cause.** A command that may set a trap gets a function called `trap`, which dash refuses. A lone `.` passes for the command that sources a file.

**Open.** The job fails loudly, whereas a trap could hide a broken dump, so the function stays. `declare -f f` avoids it. The script is `dot-breaks-functions-for-sh`.
