# A first backup whose paths grew never ended

Found by an independent test of the core, by a model. `--job sites /home/*` needed four nights and gained a customer each day. Each day's
collection freed all but the last night's uploads.

**Cause.** Drift was recognised only from a snapshot, so each attempt was a series of its own.

**Fix.** The host notes a first backup's series and paths in its cache, and the next attempt takes that series by the usual rule of drift.
So it also finds its log of progress.

**Test.** `the_attempts_at_a_first_backup_share_a_series_while_their_paths_drift` in `host/series/src/tests/choosing.rs`, and
`a_first_run_without_its_list_is_mended_by_the_next` in `cairn/tests/cluster/series/identity.rs`.

Taking any series of the same name that has no snapshot needs no cache, but would join two jobs of one name that begin at once.

**Without a name or a cache,** each attempt was still a series of its own. So collection now counts all of a host's attempts at series without a snapshot as one run. That joins no series, and only spares uploads:
one that was given up stays for as long as another first backup of its host is retried. An attempt with other paths reads its files again, and doesn't send them again.
The test is `a_first_backup_keeps_its_uploads_though_its_paths_change_each_night` in the simulation.
