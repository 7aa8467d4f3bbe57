# After a rerun, a burst takes the newest good nights at once

Scripts: `burst-takes-nights-after-rerun`. Found by an independent test of the fixes to restores and retention, by a model.

**How it showed.** With reruns five minutes after the last three nights, a burst of backups expired the last two nights at once, and kept older ones.

**Cause.** `overtaken` in `retention/rules.rs` took the smaller of two gaps, so that an outage wouldn't count as a pace.

**Fix.** It takes the one gap before a snapshot. To pass over gaps of under ten minutes, as was first proposed, would have left reruns after half an hour.
An outage can't be told from a night between reruns, so it counts too.

**Cost.** After a pause in a job that runs more often than daily, two more snapshots stay, for N - 1 days at most.

**Test.** `neither_reruns_nor_a_small_count_nor_a_short_pace_let_a_burst_through`.
