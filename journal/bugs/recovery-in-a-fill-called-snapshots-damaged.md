# A recovery in a fill called whole snapshots damaged

**How it showed.** The ledger was lost while a fill waited for a pack. `cairn recover` called a snapshot damaged that was whole in the mirror, and its advice included forgetting it.

**Cause.** The recovery's check knows only the cluster.

**Fix.** Unless a filled cluster is known to have pushed since its fill, `recover` reports the incomplete snapshots whose records the fill had copied as pending, and asks for the fill.
The first try went by the fill's stage, which is lost with the ledger. That the cluster was made from a mirror is in the nodes' certificates.

Keeping the new ledger in the fill's stage of copying would show them as pending in listings too. It was rejected: that stage refuses checks and the reading of every snapshot that isn't known to be whole,
so with the mirror gone it would block both the recovery and restores. The list of copied packs is lost with the ledger, so the fill would also copy everything a second time.

**Test.** `a_ledger_that_is_lost_during_a_fill_loses_neither_the_new_backups_nor_the_fill`.
