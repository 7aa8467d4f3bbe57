# A host can push its good snapshots out of `--keep-last`

Open.

Scripts: `host-pushes-out-own-snapshots`. Found by an independent test of the known issues, by a model.

**How it showed.** A host overwrote its files with noise and backed up five times. `--keep-last 5` expired all five good
snapshots, with no flag.

**Cause.** The rule does what it says, and nodes have no keys to tell noise from data.

**Fix, in part.** `--keep-last N` now spares a snapshot for N - 1 times the pace at which its series made it, by the cluster's dates.
The pace is the gap to the snapshot that it was compared with, which nothing later can change. A nightly job's last good snapshot thus
outlasts any burst by about N - 1 days, nearly as under `--keep-daily N`, and a series that keeps its pace keeps just N.

The floor of ten minutes now applies to the time for which a snapshot is spared, and no longer to the pace, so `--keep-last 100` protects a job that runs every five minutes.
With N = 2, the snapshot that shows the last one's pace went with the first of a burst, and it now stays for three quarters of that pace.

**What is left can't be fixed.** Nodes have no keys, so they see only when each snapshot came, and its size. A host that sends noise of the usual size at its usual pace
looks to them just like a job of compressed dumps, for which the rule must keep N. Any rule thus lets the last good snapshot go after N paces, and a burst now gains two
paces on that at most. With N = 1 that is all there is. The script's good backups come as fast as its bad ones.

**Rejected on paper.** Counting a burst as one snapshot: a host can halve the gap each time, and the snapshots that this spares keep an
old pace alive for ever. A hold on snapshots that share nothing with their parents would keep every compressed dump.

**Test.** `a_burst_pushes_no_snapshot_out_much_sooner_than_its_series_would_have`, `neither_reruns_nor…` and `a_series_that_keeps_its_pace_keeps_just_the_last`.
