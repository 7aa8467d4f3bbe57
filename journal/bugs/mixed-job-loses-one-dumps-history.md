# A mixed job lost the history of one of its dumps

Found by an independent test of upgrades, by a model.

**How it showed.** 0.4.0 kept two series for two pipes under one name. After the upgrade both went to the newer, and `--end-after` forgot
the other.

**Cause.** Each series was judged by its own runs alone.

**Fix.** A run of [any series of the name](rise-of-level-ends-running-job.md) counts for all.

**Test.** `a_series_has_not_stopped_while_its_name_may_run_on_its_machine` in the ledger.
