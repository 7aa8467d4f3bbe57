# A snapshot with a long list of paths couldn't be read

**How it showed.** In an independent test of the limits, by a model, `--files-from` with 80,000 paths of 450 bytes exited 0. Nothing could read that snapshot, and it expired the last one that worked.

**Cause.** A backup checked only its record's compressed size, while readers refused one that expanded to over 64 MiB. Each path is in it twice.

**Fix.** `SnapshotRecord::check_readable` has both bounds. A backup asks it before it uploads anything, while it drops the paths' totals to make room, and once more of the very record that it commits.
Readers expand up to 1 GiB, which makes the snapshots that exist usable. New records keep to 64 MiB, so earlier releases read them too.

Keeping the list in the snapshot's chunks was rejected for now. Listings, the choice of a series and every page would have to fetch chunks to learn a snapshot's paths, and the records that exist would still need this fix.

**Cost.** A list of over 64 MiB is refused. A lying host can make whoever opens its record expand 1 GiB, where that was 64 MiB.

**Tests.** `a_record_that_expands_too_far_is_refused_as_new_and_read_if_it_exists` and `a_record_stays_within_what_every_release_expands_and_a_longer_list_is_refused_at_once`.
