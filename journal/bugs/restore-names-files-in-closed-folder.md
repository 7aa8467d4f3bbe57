# A restore named files in a closed folder

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** A task's problems named an unreadable file in a folder that the customer couldn't list.

**Cause.** Every flaw below the paths was passed on.

**Fix.** A flaw, gap or loss is named only if the customer could list each folder on the way to it.

**Test.** `a_restore_is_done_only_if_all_that_was_asked_for_is_so`.
