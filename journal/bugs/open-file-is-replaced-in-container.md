# A restore replaced an open file when it could not ask

**Found by** an independent test, by a model.

**How it showed.** Without `CAP_LEASE`, `--overwrite if-newer` replaced another user's file that was open for writing, and exited 0. So did a customer's restore. A plain restore never asked.

**Cause.** `has_writers` took every refusal but `EAGAIN` for "no writer", and its caller did the same with a file that it couldn't open.

**Fix.** Only a lease that is granted means no. Root without the capability asks under the owner's file system id, and a customer's worker keeps one thread with only that capability. Every restore asks, also before it deletes, unless it has `--overwrite always`.

**Test.** `a_refused_question_is_not_a_no`, `reading::accounting::a_file_that_is_open_for_writing_stays_unless_all_are_overwritten` and `serve::undoing::another_users_file_is_replaced_unless_it_is_open_for_writing`.
