# A fill passed packs over for good

Scripts: `fill-skips-packs-for-good`, `fill-skips-pack-that-came-back`, `fill-goes-on-in-another-mirror`. Found by an
independent test of the mirror, by a model.

**How it showed.** The mirror's folder was away for a moment, or a pack had once been missed by a push, or the fill was
run again from another mirror. Each time the fill said that sound snapshots were damaged, and no later run copied
anything.

**Cause.** The ledger keeps only how far the fill has come, and a pack that couldn't be read counted as done.

**Fix.** A folder that has gone fails the fill. If the check finds damage, or the fill is run again, it reads every
pack's header, asks the cluster's index, and copies what is lacking. A list of the skipped packs was ruled out: it has
no bound, and says nothing of another mirror. It costs a read of each header and a second check. The same mends a fill
by 0.3.0 that still awaits its check, once the cluster is at level 4.

**Test.** `mirror::successors::a_fill_that_is_run_again_fetches_the_packs_that_were_away` and
`a_fill_takes_what_it_lacks_from_a_pack_that_a_push_once_missed`.
