# A recovery called real damage pending

Found by an independent test, by a model.

**How it showed.** A cluster had been filled from a mirror, and had no mirror of its own. Long after the fill, its recovery reported damaged snapshots as pending.

**Cause.** The recovery inferred the end of the fill from a later push.

**Fix.** The nodes' notes now say whether a fill is under way, as the ledger does, and the recovery goes by that. A note of 0.6.0 doesn't say, so a fill whose ledger was lost under that release counts as ended. The recovery's advice still names the fill.

**Test.** `damage_after_a_fill_has_ended_is_not_called_pending`.
