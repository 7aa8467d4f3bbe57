# A recovery gave a host back the right to import

Found by an independent test of the operator's tools, by a model.

**How it showed.** `--imports deny` was confirmed seconds before the ledger was lost, and the host could backdate a snapshot afterwards.

**Cause.** The comparison that decides when the note of the hosts is rewritten left that field out.

**Fix.** It names every field, so a new one can't be missed.

**Test.** `revocations_rights_the_mirrors_schedule_and_usage_outlast_the_only_ssd`.
