# An undelete brings an accepted loss back

**Found** by an independent test of [the fix for overtaken runs](overtaken-run-is-never-compared.md), by a model.

**How it showed.** A job's latest snapshot was forgotten, and a later loss was accepted. After that snapshot was undeleted, every backup named the loss again, until it was accepted once more.

**Cause.** No later run was compared with that snapshot, so it passes for an overtaken one, and the comparison knows of no acceptance since.

**Fix.** A record passes on which backup last accepted each path. That covers every snapshot that was begun earlier, whenever it comes to be listed.
Only the last 64 paths are remembered, and none from below level 6. Any other is asked for again, which errs towards keeping snapshots.

**Not chosen.** Inferring the acceptance from the snapshot's own parent fails once that has expired.

**Tests.** `a_snapshot_that_is_listed_again_revives_only_the_losses_that_nobody_has_accepted_since` and `an_acceptance_covers_no_run_that_began_after_it`.
