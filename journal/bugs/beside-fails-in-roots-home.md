# A copy failed in a home that belongs to root

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** Where the home is a jail for SFTP, every restore in the mode `beside` failed with "Permission denied".

**Cause.** The copy's folder was always made at the top.

**Fix.** It goes into the first folder on the way to the files that the customer can write to. So a task's `target` may change while it is prepared.

**Test.** `a_copy_goes_where_the_customer_can_write`.
