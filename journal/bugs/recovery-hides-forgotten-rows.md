# After a recovery, a host couldn't find its forgotten snapshots in the mirror

Found by an independent test of hosts, by a model. 0.4.0 didn't have it.

**How it showed.** A host from below level 5 got a new number in a recovery that had no ledger and no note of the hosts. After the next push, neither it nor the admin's `--host` found the snapshots that only the mirror still had.

**Cause.** A mirror's rows are now chosen by their host's number. A push rewrites the rows that the cluster lists, and the others kept a number that named nobody.

**Fix.** A push gives those rows the new number of the listed rows that had the same old one. To go by the name instead would show a former holder's snapshots to the present one. So if the cluster lists none of a host's
snapshots, only the admin finds them, without `--host`.

**Test.** `a_forgotten_row_follows_its_host_to_the_number_that_a_recovery_gave_it`, in the mirror's crate.
