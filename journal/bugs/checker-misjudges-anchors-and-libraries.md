# The shell's checker doubted a pattern's anchor, and trusted a library's function

**Found by** an independent test of jobs, by a model.

**How it showed.** A `$(... | grep "^x$")` among a command's arguments exited 3 every night. After `. lib.sh`, a `$(function)` that ended in `exit 1` saved a short dump with exit 0.

**Cause.** Any `$` in text counted as an expansion that can fail. Any name that the script itself didn't define counted as a program.

**Fix.** Only `${`, `$[` and `$(` in text count. In a script that uses `source`, a name counts as a program only if the `PATH` has one. A library's function with a program's name still passes, as the manual's limit on `source` says.

**Test.** `a_substitution_whose_status_is_dropped_must_be_one_pipeline_of_programs`.
