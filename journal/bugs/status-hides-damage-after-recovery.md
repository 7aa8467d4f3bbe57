# `status` showed no damage after a recovery

**Found by** a test of the operator's tools, by a model.

**How it showed.** A listed snapshot did not restore, and the text said that all data survives two losses.

**Cause.** Damage was shown only beside lost packs, and a recovery lists none.

**Fix.** Damaged snapshots alone give a `DAMAGE` line, no `bears` and no `healthy`.

**Test.** `disks::status_names_the_damage_that_a_recovery_has_found`.
