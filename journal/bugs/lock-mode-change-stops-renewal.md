# After a change of the bucket's lock mode, old packs' locks ran out

Found by an independent test of public reports, by a model.

**How it showed.** A bucket's default retention went from governance to compliance mode, or back. Each push then exited 3 and asked for rights that the keys had, and old packs kept 2 days of a lock of 30.

**Cause.** A renewal asked only in the bucket's present mode. No server lets a running lock go from compliance to governance, and MinIO refuses the other way too.

**Fix.** After a refusal, a lock that has the other mode is extended in that. The bucket's mode is still asked for first, so a server that allows the change makes it.

**Test.** `a_lock_is_renewed_in_its_own_mode_after_the_buckets_has_changed`.
