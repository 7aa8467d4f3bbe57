# `replace` kept added files, and was `done`

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** After a large neighbour had left the host, a customer's `replace` deleted nothing. The hacked site kept its back door, with no problem named.

**Cause.** A restore spares files for many reasons, here a recorded loss. It says some as notices, which the worker dropped, and others not at all.

**Fix.** Each notice is a problem of the task. After a `replace` the worker also lists the folders, and names whatever the snapshot lacks, whatever spared it. That costs one more listing, and a hash in memory for each file.

**Test.** `a_restore_is_done_only_if_all_that_was_asked_for_is_so`.
