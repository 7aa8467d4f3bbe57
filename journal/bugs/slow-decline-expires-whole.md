# A slow decline, or a dump cut short, expired the whole ones

Found by an independent test of the known bugs of hosts, by a model. Two scripts show it: `slow-decline-expires-whole`, in which 60% of the
files go each night, and `half-dump-expires-whole`, in which a shell hides that a dump stops at 30%.

**Cause.** A loss was a fall to under a quarter of the last snapshot alone.

**Fix.** A record passes on the peak of each part that has less than it had within 31 days. A fall to a quarter of that is a loss, and holds
the oldest listed snapshot since the peak. For a command's output of 64 KiB or more, a half counts.

**Cost.** A burst of logs that ages out within a month is flagged too, and needs `--accept-loss`. A record grows by up to 16 KiB, for the
deepest falls.

**Test.** `a_slow_decline_holds_the_fullest_snapshot_that_is_left` and `a_dump_that_has_halved_is_a_loss` in
`host/series/src/tests/losing.rs`.

No size shows a dump that stops in its second half, since sound dumps vary as much. Only its command's exit code does.

## A decline that took over a month

A peak was dropped after 31 days, so a folder that lost one percent a night, and was under a quarter after 138 nights, was never flagged.

**Fix.** A peak has no age. A part is compared with the most that it has had since its loss was last accepted. Any window, however long, leaves a rate that passes under it. This also deleted the stairs of lower
peaks, which had been there to take over when the highest grew too old.

A record also had room for only some 300 peaks, those of the deepest falls. Peaks without an age would have filled it for good in a job of thousands of customers, so all are now kept, unless the record
would pass its limit of 2 MiB.

**Cost.** With 3,000 named paths that are all below their peaks, a record grows from 53 to 94 KB. Data that shrinks to a quarter for good reasons is flagged once, however long that took, until someone accepts it.

**Limits.** By the time of the flag the rules may have expired the fullest snapshot, and the oldest that is left is held. Holding the peak's snapshot from the first fall was rejected: nearly every job is below
its peak, so each would keep one old snapshot for ever, unflagged, and deleted data would never be erased. A peak that 0.4.0 has dropped is gone.

**Test.** `a_part_is_lost_whenever_it_is_under_a_quarter_of_the_most_that_it_ever_had` and `a_slow_decline_is_followed_among_thousands_of_deeper_ones`.
