# A `$( )` among a command's arguments died unseen

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** It met an unset variable under `set -u`, or was killed. The job exited 0 with a short dump.

**Cause.** Bash drops its status, and runs no `ERR` trap for such an end.

**Fix.** Each substitution whose status is dropped is named, so its job exits 3 until it is assigned to a variable first. That includes a harmless `echo $(date)`. Three narrower rules went. The trap stays, so that a failure which it does see still fails the job.

At first that flawed every snapshot too. A second independent test showed that snapshots with torn files then expired the last whole one, so a job of paths now only exits 3.

**Tests.** `commands::a_substitution_in_a_hook_is_named_but_leaves_expiry_able_to_tell_torn_files` and `script::tests::a_substitution_that_dies_fails_the_script_or_is_doubted`.
