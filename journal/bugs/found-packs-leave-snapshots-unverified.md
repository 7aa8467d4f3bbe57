# Packs that are found in several steps leave snapshots unverified

Scripts: `found-packs-leave-snapshots-unverified`. Found by an independent test of the nodes and their disks, by a
model.

**How it showed.** Two disks came back one after the other. Nothing was lost or uploaded, but the first disk's snapshots
were unverified.

**Cause.** A snapshot that heals while any pack is still lost is distrusted, since another host's copy may have stood in
for that pack's.

**Fix.** From level 4 the ledger notes which snapshots an assessment has distrusted since the store was last whole. Once
every lost pack is back and in the index, so is every copy that a host verified, and that distrust ends. It stays if a
lost pack was retired meanwhile, or found while it was condemned.

A victim that was chosen as sound and then lost was retired unread, in favour of another copy. Had it been found first,
that would have ended the distrust of the very copy that replaced it. The round now spares it.

Distrusting only the snapshots that need a chunk of a pack that is still lost fails once a rebuilt segment has omitted
that pack: nothing then says what it held.

**Test.** `losses::a_snapshot_that_heals_beside_a_lost_pack_is_trusted_again_only_if_that_returns`.
