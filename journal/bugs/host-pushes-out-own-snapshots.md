# A host can push its good snapshots out of `--keep-last`

Scripts: `host-pushes-out-own-snapshots`. Found by an independent test of the known issues, by a model.

**How it showed.** A host overwrote its files with noise and backed up five times. `--keep-last 5` expired all five good
snapshots, with no flag.

**Cause.** The rule does what it says, and nodes have no keys to tell noise from data.

**Fix, in part.** `--keep-last N` now spares a snapshot for N - 1 times the pace at which its series made it, by the cluster's dates.
The pace is the gap to the snapshot that it was compared with, which nothing later can change. A nightly job's last good snapshot thus
outlasts any burst by about N - 1 days, nearly as under `--keep-daily N`, and a series that keeps its pace keeps just N.

The floor of ten minutes now applies to the time for which a snapshot is spared, and no longer to the pace, so `--keep-last 100` protects a job that runs every five minutes.
With N = 2, the snapshot that shows the last one's pace went with the first of a burst, and it now stays for three quarters of that pace.

**The daily floor.** The cluster's own expiry also keeps the first snapshot of each of the last seven days. The cluster dates the snapshots, so no later backup can become a day's first,
and imports don't count. A series that has run daily thus has a snapshot from before a break-in for at least five more days, whatever its rules and however the host behaves. The pace stays too: the floor
keeps one snapshot a day, and the pace also keeps the last good ones of a job that runs more often, and lasts longer than a week for a large N. Only the admin can lower the floor, since a manager's
credential is the one that is kept online.

**No more can be done against a host that lies.** Take an honest host whose job is a compressed or encrypted dump, and a lying one that sends noise of the same sizes at the same times. Nodes have no keys, and neither
host's snapshots share a chunk, so all that the nodes see of the two is alike. The host writes the flags for flaws and losses itself. Any rule must therefore treat the two alike, and one that keeps the honest host's series bounded
drops the liar's last good snapshot after the same time. Giving the nodes the keys wouldn't help, since an encrypted dump is noise to them too. So a rule can only buy time, which the host must not be able to shorten.
The floor and the rules by time do that. What stays is the admin's choice of how long: longer rules, a lock, a hold, and test restores whose content someone checks. A job that runs less than weekly has only its rules and the pace.

**Rejected on paper.** Counting a burst as one snapshot: a host can halve the gap each time, and the snapshots that this spares keep an
old pace alive for ever. A hold on snapshots that share nothing with their parents would keep every compressed dump.

**Test.** `no_burst_pushes_out_a_days_first_snapshot_unless_the_admin_lowers_the_floor`, those in `retention/floor.rs`, the simulation's storms with a policy,
`a_burst_pushes_no_snapshot_out_much_sooner_than_its_series_would_have`, `neither_reruns_nor…` and `a_series_that_keeps_its_pace_keeps_just_the_last`.
