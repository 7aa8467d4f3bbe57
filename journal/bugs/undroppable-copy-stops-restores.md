# One old copy that couldn't be dropped stopped every restore

Found by an independent test, by a model.

**Cause.** A replaced PostgreSQL database kept its subscription, and clearing up was a condition of each restore.

**Fix.** A failed drop is a remark, and an enabled subscription is refused.

**Test.** `postgres::what_lies_outside_the_volume_is_saved_too`, for the refusal only.
