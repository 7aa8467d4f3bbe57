# A failure hid in a trap's text, in `eval`, after `set +E`, and in arithmetic

**Found by** an independent test of jobs, by a model.

**How it showed.** A job exited 0 and named no line after `trap 'a && b; c' EXIT` or `$(eval 'exit 3')` had failed, after `set +E`, and after an error in arithmetic in a script that turns `extglob` on.

**Cause.** The search took quoted code for a plain word, knew only `trap` as a way to lose the `ERR` trap, and didn't know that such a script isn't run as one command.

**Fix.** The quoted text of `trap` and `eval` is searched like any other, and the other two are named.

**Test.** `a_failure_in_quoted_code_or_beyond_the_traps_reach_is_doubted`, which also shows that bash passes over each.
