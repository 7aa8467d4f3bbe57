# A slow loss was flagged only after the whole snapshot had expired

Found by an independent test of jobs and expiry, by a model.

**How it showed.** A third of the files went each night under `--keep-last 3`. The snapshot that was held on the fourth night already lacked
a third.

**Cause.** Nothing was kept until a part was under a quarter of its peak.

**Fix.** From level 6, a record names the peaks of the parts that have halved, and expiry keeps the fullest snapshot that is left of each.
Nobody is asked to accept that, so it covers eight peaks at most, for 90 days. Rules that keep less history than the fall to a half takes
can still expire the peak itself.

**Test.** `losing::a_part_that_has_halved_keeps_its_fullest_snapshot_for_a_while`.
