# A take-over dropped the revocations that came after the fill

Found by an independent test of the mirror, by a model.

**How it showed.** The original revoked a host after a fill, and told the mirror. The filled cluster took the mirror over, and a later fill admitted the host again.

**Cause.** The ledger took in the mirror's remnant only during a fill, and each push replaces that remnant.

**Fix.** A push with `--take-over` submits `TakeOverMirror` with the original's latest remnant, when it begins and again before it commits. What it can't take in, it refuses to drop without `--anew`: an erasure, and the protections
of a sibling, which may have been a rehearsal. The rules, holds and quotas that were changed in the new cluster stay, since a first try undid them. An original that takes its mirror back takes in nothing.

**Test.** `a_take_over_keeps_the_revocations_that_came_after_the_fill`.
