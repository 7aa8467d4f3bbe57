# A recovery took two old voters of five for a complete ledger

Found by an independent test of the known bugs, by a model.

**How it showed.** Two of six nodes missed a backup, and the other four were destroyed. `recover --gone` exited 0 with no warning and no hold, and the snapshot was gone.

**Cause.** It looked for evidence of later commits, which only the lost nodes could have had.

**Fix.** It now needs [proof that it has every commit](../proof-in-a-recovery.md). More recoveries therefore set the hold `lost-ledger`, and exit 3.

**Test.** `a_recovery_doubts_the_copies_of_voters_who_may_have_missed_a_commit`.
