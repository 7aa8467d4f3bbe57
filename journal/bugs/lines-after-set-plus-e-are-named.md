# Lines after `set +e` made a snapshot incomplete

Found by an independent test, by a model.

**How it showed.** `set +e` and then `[ -f x ] && . x` exited 3, though this manual and that of 0.4.0 say that it turns the checks off.

**Cause.** The trap heeded the option, but the search for places where a failure could hide didn't.

**Fix.** A `set +e` that stands alone excuses the rest of its own list, until any `set -e`. One in a branch or a subshell doesn't reach beyond that.

**Tests.** `sound_scripts_are_not_doubted_and_print_what_bash_prints`, and three forms of `in_any_two_forms_a_failure_fails_the_script_or_its_line_is_doubted`.
