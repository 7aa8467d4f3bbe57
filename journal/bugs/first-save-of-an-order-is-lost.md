# The snapshot that an order saved first could be lost

**Found by** an independent test of orders, by a model, before their release.

**How it showed.** After a kill the order named the second, half-restored one. And the job's next run could expire it.

**Cause.** It was noted only in memory until the next pulse, and nothing spared it.

**Fix.** The job's state has it before the restore begins, and later snapshots spare it for 30 days.

**Test.** `an_acceptance_covers_no_later_attack_and_the_first_save_outlives_expiry`.
