# A substitution or a subshell's trap hid a failure

Found by an independent test, by a model.

**How it showed.** Under `set -u`, `echo "$(seq 1 600; seq 601 "$LAST")"` saved a short dump with exit 0. So did `(trap 'exec true' EXIT; exit 3)`.

**Cause.** The checker listed what was known to be bad, such as `exit` in a substitution, or a trap that ends in `exit 0`. Each test found another construct.

**Fix.** It lists what is known to be safe instead: one pipeline of programs, with no expansion that can fail. The parser decides that, since a prototype's test of the text tripped on a quoted `;`. That prototype newly named four of twelve sound commands, such as `"$(cd /srv; pwd)"`; each is mended by an assignment. Dropping the checker would have let the far commoner `a && b` hide failures. A function that begins with `local -` may now turn `pipefail` off for itself.

**Test.** `a_substitution_whose_status_is_dropped_must_be_one_pipeline_of_programs`, `an_unwatched_trap_must_be_one_pipeline_of_programs_on_exit` and `every_command_of_the_manual_passes`.
