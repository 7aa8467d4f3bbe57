# A manager with `--read-reasons` couldn't forget by a job's name

Found by an independent test of the roles, by a model.

**How it showed.** `cairn job list` showed the name, and `cairn forget --job NAME` found no snapshot.

**Cause.** `forget` looked for the name only in the snapshots' records, which that credential can't open.

**Fix.** Without keys it goes by the jobs' labels.

**Test.** `a_watcher_may_read_the_reasons_of_later_hosts_and_no_snapshot`.
