# After a fill, a host that had kept within its quota couldn't back up

Found by an independent test of the mirror, by a model.

**How it showed.** A host had 4 MB of its 10. After the fill it had 20, the fill said nothing of that, and the next backup failed.

**Cause.** A fill lists the forgotten snapshots that the mirror has kept, and their data counts like any other.

**What was done.** The charge is true, so it stays: to leave it out would make `host usage` wrong about snapshots that are listed. The fill names each such host and the command to run, and the steps after a disaster have it.
The admin still has to raise those quotas.

**Test.** `a_fill_names_the_hosts_that_forgotten_snapshots_put_over_their_quota`.
