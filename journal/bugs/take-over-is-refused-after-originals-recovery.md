# A take-over takes nothing in once the original has been recovered

**Found by** an independent test of the mirror, by a model.

**How it showed.** After a fill, the original lost its ledger, was recovered, and pushed a new protection. The take-over named that and refused, where it should have taken it in. Nothing is lost unsaid.

**Cause,** by reading alone. The recovery gives the original another ledger id, which the filled cluster doesn't know.

**Open.** No fix was tried. The script is `take-over-is-refused-after-originals-recovery`.
