# The rise of the hosts' level ended a running job's series

Found by an independent test of upgrades, by a model.

**How it showed.** Below level 5 each run of a piped job is a series apart. When the level rose, `--end-after` forgot the job's real series,
seconds after a run.

**Cause.** The runs of namesakes counted only while the hosts' level was below 5.

**Fix.** They always count, unless both records show different machines or guests, for which records gain a mark. So a series that a changed
tag or command has left behind no longer ends while its name runs. Nor does that of a guest whose last snapshot has no mark.

**Test.** `a_series_has_not_stopped_while_its_name_may_run_on_its_machine` in the ledger. It replaces a test that demanded the old
behaviour.
