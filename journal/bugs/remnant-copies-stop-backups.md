# The copies of a lost pack took a host past its quota

**Found** by an independent test of [the fix that makes those copies](rest-of-lost-pack-gets-no-parity.md), by a model.

**How it showed.** One collection took a host from 72% to 112% of its quota. Its backups were then refused, just when only they could heal its snapshots.

**Cause.** Copies count once their batch has retired its packs, but a lost pack stays.

**Fix.** What is copied out of a lost pack isn't charged, since the host pays for that pack.

**Left.** Once the lost pack is retired, the copies count towards no quota until collection rewrites them. Moving the charge needs a new ledger command.

**Tests.** The simulation's `a_round_copies_just_what_can_be_read_once_and_does_not_charge_its_host_twice`, and the expected failure `the_copies_count_towards_the_quota_once_the_lost_pack_has_gone`.
