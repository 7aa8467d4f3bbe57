# A rehearsal at a retired node's address took a host's backup

Found by an independent test of the ledger, by a model.

**How it showed.** A drained node's machine was filled from the mirror. A host without a cache backed up into it with exit 0, and then refused the real cluster as older.

**Cause.** The client used the first address that answered, and a filled cluster accepts the same credentials.

**Fix.** A client asks each node whether its cluster was filled before it sends it a request for the leader. If so, it looks for the original at its other addresses, and passes over the filled cluster if the original has a leader. A client that has never used the filled cluster waits 30 seconds for one. The first fix counted the original's nodes instead, which let one survivor keep hosts out of a real fill, and a restart of two seconds send them into a rehearsal. A step that promotes a filled cluster would also cover a longer outage, but would stop backups after a real disaster until someone took it. It costs each command one more round trip, and a filled cluster's clients up to three seconds while their credentials name a dead address.
Longer outages got [a fix of their own](drill-takes-backups-in-outage.md).

**Test.** `a_host_uses_a_filled_cluster_only_once_the_original_is_lost`.
