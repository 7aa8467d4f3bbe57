# The snapshot that a late spot check proved wrong wasn't flagged

**Found by** an independent test of the late spot checks, by a model.

**How it showed.** A check after the commit found a write that had bypassed QEMU, and the job saved a second snapshot. Listings and restores flagged only that one, which is right.

**Cause.** The first record was committed before the check, and records don't change.

**Fix.** Both facts are recorded already: the first record says that its check was still due, and the second that it was compared with the first and found a difference. Listings and readers put them together. A new ledger command was rejected, as mirrors and recoveries would have had to carry it. So was forgetting the first, which a host may not do.

**Cost.** Opening such a guest's snapshot lists its series once. The flag goes if the second snapshot is forgotten first.

**Test.** `a_late_check_counts_only_once_it_is_made_and_a_difference_saves_a_new_snapshot`.
