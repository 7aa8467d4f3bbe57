# After a fill, a host that had kept within its quota couldn't back up

Found by an independent test of the mirror, by a model.

**How it showed.** A host had 4 MB of its 10. After the fill it had 20, and the next backup failed.

**Cause.** A fill copies what the mirror has kept for forgotten snapshots, and that data counted like any other. At first the fill only named such hosts, and the admin had to raise their quotas.

**Fix.** Each host is excused all that the fill copied for it. The excuse shrinks by what collection frees, and ends once that trash has gone and the host is within its quota.
An exact figure would take a mark of the whole store before the first backup. The mirror's dates of unneeded packs don't give it, since a pack that is partly needed has none. Lifting the quotas altogether would let one host fill a new cluster.

At first only a host with snapshots in the fill's trash was excused. A second independent test showed that this was a guess too: a mirror keeps a pack while a quarter of it is needed, long after the snapshots
that needed the rest have gone. A host with 10 MB of its 20 had 30 after the fill, and nothing in the trash.

**Tests.** `hosts::a_fill_stops_no_host_for_the_waste_in_the_mirrors_packs` and `mirror::successors::a_fill_puts_forgotten_snapshots_in_the_trash_and_excuses_them_from_the_quota_until_they_have_gone`.
