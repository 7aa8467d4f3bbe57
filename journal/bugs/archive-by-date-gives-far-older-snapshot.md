# A date in an archive gave a far older snapshot

**Found** by an independent test of the mirror, by a model.

**How it showed.** `latest --at JUNE --mirror URL` restored December's yearly snapshot with exit 0, though the archive had May's.

**Cause.** `latest` tried forgotten snapshots only if no listed one fitted, and nearly all of an archive is forgotten.

**Fix.** With a date, it chooses among the snapshots that hadn't been forgotten by then, and says if its choice has been since.

**Test.** `a_date_means_the_snapshot_that_was_the_latest_then_though_it_has_expired`.
