# A host can push its good snapshots out of `--keep-last`

Open.

Scripts: `host-pushes-out-own-snapshots`. Found by an independent test of the known issues, by a model.

**How it showed.** A host overwrote its files with noise and backed up five times. `--keep-last 5` expired all five good
snapshots, with no flag.

**Cause.** The rule does what it says, and nodes have no keys to tell noise from data.

**Fix, in part.** `--keep-last N` now spares a snapshot for N - 1 times the pace at which its series made it, by the cluster's dates.
The pace is the gap to the snapshot that it was compared with, which nothing later can change. A nightly job's last good snapshot thus
outlasts any burst by about N - 1 days, nearly as under `--keep-daily N`, and a series that keeps its pace keeps just N.

**What is left can't be fixed.** A host that sends noise at its usual pace does what a job of compressed dumps does, and nodes have no keys.
That is the script's case: its good backups come as fast as its bad ones. With N of 1 or 2 the pace spares little or nothing, as the
snapshot that shows it has gone. Backups under ten minutes apart have no pace, or whoever tries the rule out would see it do nothing.

**Rejected on paper.** Counting a burst as one snapshot: a host can halve the gap each time, and the snapshots that this spares keep an
old pace alive for ever. A hold on snapshots that share nothing with their parents would keep every compressed dump.

**Test.** `a_burst_pushes_no_snapshot_out_much_sooner_than_its_series_would_have` and `a_series_that_keeps_its_pace_keeps_just_the_last`.
