# A recovered cluster took its own old note for news of its original

**Found** by an independent test of the fix for [revocations during a take-over](revocation-during-take-overs-commit-is-lost.md), by a model.

**How it showed.** A filled cluster revoked a host, changed its settings, and lost its ledger. After the recovery, a plain push set a quota, a hold and the rules back.

**Cause.** The push took in the note of any predecessor, and a cluster's own earlier ledgers are among those.

**Fix.** It takes in only a note of the ledger that the cluster was filled from.

**Test.** `a_recovered_cluster_does_not_take_its_own_old_note_for_news_of_its_original`.
