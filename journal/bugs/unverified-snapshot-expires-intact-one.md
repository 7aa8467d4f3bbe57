# An unverified snapshot expired an intact one

**Found** by an independent test of collection, by a model, from reading the code.

**Cause.** Expiry waited only while a series' last snapshot was unverified. Once a backup had followed, that snapshot passed for whole, and could take its week's or month's place from an intact one.

**Fix.** Expiry is told of all unverified snapshots. It also judges their series as if they were damaged, and keeps what either judgement keeps.

**Test.** `an_unverified_snapshot_takes_no_intact_ones_place_also_once_others_follow_it`.
