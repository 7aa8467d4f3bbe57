# A fill that was run again left out the mirror's last push

Scripts: `refill-ignores-later-push`. Found by an independent test of the mirror's fixes, by a model.

**How it showed.** A fill was run again from a newer mirror, or after one more push. It copied the packs and said
"Filled", without that push's snapshots, lock, holds and revocations.

**Cause.** The second look at the mirror, which was new, took only packs.

**Fix.** It also inherits the protections, and lists the snapshots that the cluster never had. One that it has forgotten
stays so.

**Test.** `mirror::successors::a_fill_that_is_run_again_takes_in_a_later_push`.

Under a lock or a hold the first fix then failed to end the fill: the ledger went by damage that had just been mended. It now waits
for the next assessment.
