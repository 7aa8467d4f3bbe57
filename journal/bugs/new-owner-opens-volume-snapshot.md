# A home's new owner opened a volume's earlier snapshot

**Found by** a review of the design, and a script by a model.

**How it showed.** The home changed hands during a job's `after_snapshot`, and the new customer downloaded the former one's file.

**Cause.** `since` was compared with the opening of the writer, which follows the volume's snapshot.

**Fix.** From level 6 a record says when its job began to prepare, and the earlier of the two times counts.

**Test.** `a_job_that_began_before_a_home_changed_hands_stays_closed`.
