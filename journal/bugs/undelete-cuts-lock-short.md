# undelete-cuts-lock-short

Found by an independent test of the core, by a model.

**How it showed.** A snapshot was forgotten under a lock that was being shortened. After `undelete` and `forget` it was destroyed
within that lock.

**Cause.** `undelete` dropped `locked_until`, and `forget` worked it out afresh.

**Fix.** From level 4 the ledger remembers an undeleted snapshot's lock, and `forget` takes the later.

**Cost.** Sixteen bytes for each snapshot that is undeleted while locked.

**Test.** `fourth::undeleting_and_forgetting_again_keeps_the_longer_lock`.
