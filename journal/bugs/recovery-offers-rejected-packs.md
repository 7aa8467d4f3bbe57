# A recovery offered rejected packs again

Found by a review of the manual, by a model.

**How it showed.** After a recovery without a ledger, backups could reuse chunks that a check had found wrong. With a ledger the same happened to a pack that had been retired, if a returning node still had it.

**Cause.** Only the ledger knew of a rejection, and only until the pack was retired.

**Fix.** From level 6 the ledger remembers the last 16,384 rejections, and every node notes them. An adoption rejects those packs again.

**Test.** `a_rejected_pack_is_not_offered_again_even_once_it_is_retired`.
