# A slow decline, or a dump cut short, expired the whole ones

Found by an independent test of the known bugs of hosts, by a model. Two scripts show it: `slow-decline-expires-whole`, in which 60% of the
files go each night, and `half-dump-expires-whole`, in which a shell hides that a dump stops at 30%.

**Cause.** A loss was a fall to under a quarter of the last snapshot alone.

**Fix.** A record passes on the peak of each part that has less than it had within 31 days. A fall to a quarter of that is a loss, and holds
the oldest listed snapshot since the peak. For a command's output of 64 KiB or more, a half counts.

**Cost.** A burst of logs that ages out within a month is flagged too, and needs `--accept-loss`. A record grows by up to 16 KiB, for the
deepest falls.

**Test.** `a_slow_decline_holds_the_fullest_snapshot_that_is_left` and `a_dump_that_has_halved_is_a_loss` in
`host/backup/src/series/tests/losing.rs`.

No size shows a dump that stops in its second half, since sound dumps vary as much. Only its command's exit code does. A decline that takes
over a month to reach a quarter is left to the monthly rules.
