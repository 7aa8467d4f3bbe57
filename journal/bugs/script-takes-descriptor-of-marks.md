# A loop over descriptor 10 hid a failure

Found by an independent test, by a model.

**How it showed.** In `while read -u 10 db; do echo "$(dump)"; done 10<list`, a failed dump left the job with exit 0. So did a failure under `trap handler 'ERR'`, and in `<(exec pg_dump -Z 0)`.

**Cause.** The trap wrote its marks to the first free descriptor from 10, which the loop then took. The search compared `ERR` with its quotes, and took any argument `0` for a harmless status.

**Fix.** The marks go to descriptor 241, which the manual reserves. Arguments are compared without quotes or case, and only `exit 0` is harmless.

**Tests.** `in_any_two_forms_a_failure_fails_the_script_or_its_line_is_doubted` and `only_an_exit_with_zero_is_harmless_in_a_substitution`.
