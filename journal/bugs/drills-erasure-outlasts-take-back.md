# A rehearsal's erasure outlasted the mirror's return

Found by an independent test of the fixes to the mirror, by a model.

**How it showed.** A rehearsal erased a path and took the mirror. After the real cluster had taken it back, the mirror still lacked the path, and showed the snapshot as forgotten.

**Cause.** Readers see a snapshot's latest row, and the new rule that keeps it as long as any earlier one kept the rehearsal's for good.

**Fix.** A push drops a revision that is later than the cluster's own whole version, unless a predecessor wrote it. Any other such row expires after the delay.

**Test.** `a_rehearsals_erasure_goes_when_the_mirror_is_taken_back`.
