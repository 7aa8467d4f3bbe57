# `for_each_from` kept carriage returns

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** With a list that had Windows line ends, each item ended in a carriage return, and named no database.

**Cause.** The list was split at line feeds alone.

**Fix.** A line loses one carriage return at its end. Items that are followed by zero bytes stay exact.

**Test.** `dumps::a_list_may_have_windows_line_ends`.
