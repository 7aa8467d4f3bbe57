# A successor let snapshots expire that it never had

Scripts: `successor-drops-later-snapshots`. Found by an independent test of the mirror, by a model.

**How it showed.** A cluster was filled from the older of two mirrors and pushed to the newer. That push dated the last
night's snapshot as forgotten, and after the delay it was nowhere.

**Cause.** A push took "not listed" for "forgotten".

**Fix.** A successor's first push is refused if the mirror lists a snapshot that the ledger neither keeps nor remembers
forgetting; `--anew` consents. Keeping such snapshots for ever was ruled out, since nothing could then forget them. A
fill doesn't inherit the forgotten ids, so an older second mirror needs `--anew` too.

**Test.** `mirror::successors::a_successor_expires_no_snapshot_that_it_never_had_unless_it_is_told_to`.
