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

## The first files that went

A clean-up that took four files of a hundred each night, under `--keep-last 2`, still cost the first four. Its third step came a night after the peak had expired.

**Fix.** A peak also counts the backups that have followed it, if each had less than the one before. From the second, the peak's snapshot is spared, however small the falls are. A backup that doesn't fall
ends that, unless the part has taken its three steps by then. So data that wavers keeps an extra snapshot only while it falls from a new peak.

**No rule closes the rest.** Take any rule that in the end lets the snapshot from before a single deletion expire, say after N quiet nights. A loss that takes one file every N + 1 nights has the same
history until then, so its first file is gone for good before its second goes. The only rule without that gap keeps the snapshot from before every deletion for ever, and so expires nothing.
What is kept of a loss with pauses is what the rules keep, and then the nine tenths above.

**Tests.** `a_part_that_shrinks_every_night_keeps_its_very_peak`, and the expected failure `a_part_that_shrinks_with_pauses_keeps_its_very_peak`.
