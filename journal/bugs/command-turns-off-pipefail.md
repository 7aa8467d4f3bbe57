# A command that turned off `pipefail` hid its dump's failure

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** After `set +o pipefail`, a dump that broke off before a filter was saved with exit 0. `shopt -u inherit_errexit` did the same to `$( )`.

**Cause.** The search took bash's options for granted.

**Fix.** It names the line that turns off `inherit_errexit`, or `pipefail` in a script that has a pipeline. `set +e` still is the user's word that failures are handled, until a `set -e` leaves `pipefail` off, also for a function that was defined above. A script that removes the `ERR` trap and needs it was named already.

**Cost.** A job that turns `pipefail` off for a `head` exits 3 until it is rewritten, or has `plain_bash`.

**Test.** `script::tests::a_line_is_doubted_if_it_turns_off_a_check_that_the_script_needs`.
