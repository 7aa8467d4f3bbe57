# A purge left a full mirror full

Scripts: `purge-wedges-full-mirror`, `locked-full-mirror-never-frees`. Found by an independent test of the mirror's
fixes, by a model.

**How it showed.** The purge that a full mirror's error advises had every pack with any garbage copied, so later pushes
failed too. Under a lock, or with any delay, it freed nothing, however often it was run.

**Cause.** Making room marked packs for replacement as any purge does. And it committed only if it dropped a pack, so
the dates that it had set were thrown away.

**Fix.** A push that has found no room marks no pack for replacement, and a purge then says so and exits 3. Making room
also commits when it has dated a pack.

**Test.** `mirror::faults::a_purge_of_a_full_mirror_starts_the_delay_and_has_no_pack_copied`.
