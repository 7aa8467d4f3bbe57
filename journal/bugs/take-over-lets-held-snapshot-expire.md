# A held snapshot expired from the mirror

**Found** by an independent test of the mirror, by a model.

**How it showed.** A filled cluster had collected a snapshot that its original then undeleted and held. The take-over took the hold in, and the mirror dropped the only copy after its delay.

**Cause.** A push protected a held row only if the cluster's trash had the snapshot.

**Fix.** It protects every row that a hold covers. A take-over also names the snapshots that the mirror listed and this cluster doesn't.

**Cost.** A hold on a host keeps all of that host's forgotten snapshots in the mirror, and each push marks those that are past the delay.

**Test.** `a_hold_keeps_a_snapshot_that_only_the_mirror_has`.
