# A piped job that ran on time was called old during an upgrade

Found by an independent test of upgrades, by a model.

**How it showed.** `status` flagged its host until the fleet's last host was upgraded.

**Cause.** Each of its runs was a series apart, so its own series looked late.

**Fix.** A series from below level 5 isn't old while a single run of its name, also from below that level, is recent enough.

**Test.** `a_job_is_not_old_while_its_runs_are_set_apart` in the ledger.
