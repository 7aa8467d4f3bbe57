# The check between a job's lines overwrote `PIPESTATUS`

Scripts: `job-loses-pipestatus`. Found by an independent test of restores, jobs and losses, by a model.

**How it showed.** A dump that tested `${PIPESTATUS[0]}` on the line after its pipeline passed though the dumper had
failed, and half a dump was saved.

**Cause.** `(exit $?)` before each line is a pipeline of its own.

**Fix.** The check follows only a command with `&&` or `!`, since `bash -e` stops at any other. It is a `case`, which
runs nothing after a success.

Since then, [no check is put in at all](../commands-run-as-written.md).

**Test.** `sound_scripts_are_not_doubted_and_print_what_bash_prints`.
