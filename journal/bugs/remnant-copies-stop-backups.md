# The copies of a lost pack took a host past its quota

**Found** by an independent test of [the fix that makes those copies](rest-of-lost-pack-gets-no-parity.md), by a model.

**How it showed.** One collection took a host from 72% to 112% of its quota. Its backups were then refused, just when only they could heal its snapshots.

**Cause.** Copies count once their batch has retired its packs, but a lost pack stays.

**A first fix** didn't charge the copies at all, since the host pays for the lost pack. Once that pack was retired, they counted towards no quota. It still holds below level 6.

**Fix.** From level 6 the copies are charged. A retirement leaves as much of a host's copies uncounted as that host pays for lost packs.

**Tests.** The simulation's `a_round_copies_just_what_can_be_read_once_and_does_not_charge_its_host_twice` and `the_copies_count_towards_the_quota_once_the_lost_pack_has_gone`.
