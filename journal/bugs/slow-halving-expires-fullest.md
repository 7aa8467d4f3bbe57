# A folder that halved slowly lost its fullest snapshot

**Found by** an independent test of expiry, by a model.

**How it showed.** A folder lost one percent a night under rules that kept two nights. When the loss was flagged, the held snapshot had half of the peak. If the peak was over 90 days old, it had a quarter.

**Cause.** The fullest snapshot was spared only from the halving on, and only until 90 days after the peak.

**Fix.** A peak records its descent: each new low that is lower by a thirty-second of the peak is a step. From the third step, or the halving, the fullest listed snapshot is spared until 90 days after the last step.
In a slow decline it has about nine tenths of the peak, or more if the rules keep more.

**Why not from the first byte.** The first night of a slow loss looks just like someone deleting a file. Nearly every job would keep a snapshot beyond its rules, and deleted data would not be erased.
For the same reason a decline of under 3% in 90 days spares nothing.

**Cost.** Data that shrinks for good reasons keeps one more snapshot, and a job up to eight, until 90 days after the shrinking ends or until `--accept-loss`.

**Tests.** `however_slow_a_decline_is_the_snapshot_held_for_it_has_most_of_the_peak` and `a_part_that_wavers_or_was_tidied_once_keeps_no_extra_snapshot`.
