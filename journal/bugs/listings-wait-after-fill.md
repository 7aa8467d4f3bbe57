# After a fill, listings wait 30 seconds for the lost cluster

**Found** by an independent test of the mirror, by a model. **It is open.**

**How it shows.** While a credential names a dead node of the lost cluster, each listing waits 30 seconds. That ends with the host's first backup or restore, which waits too.

**Cause.** The wait [keeps hosts out of a drill that nobody has marked](drill-takes-backups-in-outage.md). Only a command that has fetched the cluster's map records that it has used that cluster.

**Why it stays.** If a listing recorded that too, one listing during an outage would have the host refuse the real cluster as replaced. If it only recorded the wait, the next restart of five seconds would send a backup into the drill.
To take the dead addresses out of `nodes` ends the wait, as the warning says.

**Test.** The expected failure `dev/open-bugs/cases/listing-waits-for-lost-cluster`.
