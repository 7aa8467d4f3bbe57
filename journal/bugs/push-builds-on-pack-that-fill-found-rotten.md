# A push built on a pack that the fill had found rotten

Found by an independent test of recoveries and fills, by a model.

**How it showed.** Pushes exited 0, and new snapshots did not restore from the mirror.

**Cause.** The fill only logged the damage.

**Fix.** It leaves a note, as a check does. With keys that cannot write, it can only ask for a check.

**Test.** `a_fill_reports_a_rotten_pack_and_ends_after_the_clusters_own_push`.
