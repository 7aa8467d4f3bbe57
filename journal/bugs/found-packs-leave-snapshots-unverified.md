# Packs that are found in several steps leave snapshots unverified

Scripts: `found-packs-leave-snapshots-unverified`. Found by an independent test of the nodes and their disks, by a
model.

**How it showed.** Two disks came back one after the other. Nothing was lost or uploaded, but the first disk's snapshots
were unverified.

**Cause.** A snapshot that heals while any pack is still lost is distrusted, since another host's copy may have stood in
for that pack's.

**Fix.** Open. Two ways were examined, and neither was built. Distrusting only the snapshots that need a chunk of a pack
that is still lost fails once a rebuilt segment has omitted that pack, as happens in the same outage: nothing then says
what it held, and a forged copy would be trusted. A series' bound can't tell either, since the loss drops it. An exact
fix needs the ledger to record why a snapshot is distrusted, so that the return of the last pack can undo it.

**Test.** Only the script.
