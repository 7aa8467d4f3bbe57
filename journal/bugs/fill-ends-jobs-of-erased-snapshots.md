# A fill lost the jobs of erased snapshots, and expiry then ended them

Found by an independent test of the mirror, by a model.

**How it showed.** After a fill, about half of the jobs whose only snapshot had had an erasure were missing from `job list`. `--end-after`
forgot their snapshots at once.

**Cause.** The ledger recalls a run only from the first version of a snapshot that it gets, and only if that is listed. The former version
could come first. A series without a job then counted as silent since the beginning of time.

**Fix.** A fill sends the listed rows before the forgotten ones, which it holds in memory until then. A series from an earlier ledger whose
runs are unknown never counts as silent.

**Test.** `a_series_whose_runs_went_with_an_earlier_ledger_has_not_stopped` in the ledger.
