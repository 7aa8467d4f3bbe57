# Support opened backups from before its group

**Found by** an independent test of the roles, by a model.

**How it showed.** A host from 0.4.0 was moved to group 2. That group's `support` credential read the snapshots that the host had made in group 0.

**Cause.** The key that follows from a host's name was handed out by the host's present group.

**Fix.** Only group 0 gets such keys. A credential that has one already keeps it, so it must be revoked and made again. From level 6 the nodes also refuse it a pin on such a snapshot.

**Test.** `the_new_group_of_a_host_from_below_level_5_lacks_its_first_key` and `support_pins_no_snapshot_from_before_its_host_joined_the_group`.
