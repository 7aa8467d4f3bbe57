# `cairn order take` failed without a word for a cancelled order

**Found by** the independent check of the promises, by a model.

**How it showed.** It exited 1 with nothing on standard error, so each cancellation failed the service on every host that hadn't begun.

**Cause.** Any ending but `done` set the exit code, and the reasons were only in the result.

**Fix.** An order that was cancelled before the host began is no failure. Any other that isn't done ends the command with an error that has its reason.

**Test.** `a_host_does_only_what_its_file_allows_and_an_operator_with_the_right_has_signed`.
