# A fill failed on a cluster that was held at level 3

Scripts: `fill-fails-at-level-3`. Found by an independent test of the mirror in S3, by a model.

**How it showed.** A cluster of 0.3.0 was upgraded during its fill, with the level held. `mirror fill` then said that it needs level 4.

**Cause.** `fill` submitted `Command::Inherit` at any level.

**Fix.** Below level 4 it goes without. Nothing then records which push the cluster was made from, so the fill compares the mirror's revocations, lock, holds and
rules with the cluster's. If any is lacking it names that, doesn't end the recovery, and exits 3.

**Test.** `a_fill_at_the_third_level_copies_all_and_names_the_protections_that_it_cannot_take_over`.
