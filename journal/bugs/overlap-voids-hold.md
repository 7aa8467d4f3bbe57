# Overlapping runs voided a hold

Found by an independent test of restores and retention, by a model. The second run named the common parent as the snapshot to hold, which
had expired for the first run meanwhile. Then the first expired too.

**Cause.** Expiry didn't spare a running backup's parent, and a hold on a snapshot that isn't listed counts as accepted.

**Fix.** Expiry spares the parents of open backups. A run that the finder of a loss never saw is held with their parent.

**Test.** `a_running_backups_parent_does_not_expire` in `cairn/tests/cluster/series/identity.rs`, and
`a_run_that_overran_is_held_with_the_parent_of_the_one_that_found_a_loss` in `upkeep/src/retention/holds.rs`.
