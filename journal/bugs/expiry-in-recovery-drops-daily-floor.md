# Damage cost a day its first snapshot

Found by an independent test of retention, by a model.

**How it showed.** While a recovery waited for three nodes, all snapshots counted as damaged, and the schedule forgot the day's first.

**Cause.** The floor, the respite after bursts and the preference for unflawed snapshots all left damaged snapshots out.

**Fix.** Each also applies to the whole history, and the schedule expires nothing until a recovery has ended.

**Test.** `floor::no_import_and_no_damaged_or_flawed_snapshot_takes_the_place_of_a_days_first`, which used to demand that the damaged one
goes.
