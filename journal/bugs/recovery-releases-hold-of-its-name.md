# A recovery released a person's hold that was called `lost-snapshots`

Found by an independent test of recoveries, by a model.

**How it showed.** It also warned that snapshots may be missing.

**Cause.** Below level 5 a hold of that name records this doubt, and the recovery went by the name alone.

**Fix.** Only an empty hold counts as the doubt.

**Test.** `a_persons_hold_is_not_taken_for_the_doubt_that_has_its_name` in the simulation.
