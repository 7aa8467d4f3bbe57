# A change on an old image of the first node was dropped in silence

Found by the fix of [an earlier bug](first-nodes-old-disk-halts-ledger.md), which named it as a cost.

**How it showed.** The first node went back to an image from before any backup, and led alone. The admin revoked a host there. When the others called, the image gave way, and the host was let in again.

**Cause.** An image that had issued no writer gave way at the first call, without comparing its deeds.

**Fix.** It compares them like any other image, so the ledger halts if it has taken a change. If the deeds can't be compared, it gives way only if no person has ever changed it.

**Cost.** An image with an enrolled host and no backup now halts the ledger if it is too old to be compared, as one with backups does.

**Test.** `a_change_on_an_image_without_backups_is_kept_or_halts_the_ledger` in the simulation.
