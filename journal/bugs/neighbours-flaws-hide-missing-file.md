# The neighbours' flaws hid a customer's missing file

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** With hundreds of flawed files on the host, a customer's unreadable file wasn't among those that the record names. A restore without it was `done`.

**Cause.** The count of unnamed flaws was only a notice.

**Fix.** A restore from such a snapshot has the problem that files may be missing.

**Test.** None of its own. It takes the path of `a_restore_is_done_only_if_all_that_was_asked_for_is_so`.
