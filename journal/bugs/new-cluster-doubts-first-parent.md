# A backup just after a cluster's start didn't trust its parent

**Found** twice: by an independent test, by a model, in which a backup began as the cluster restarted; and when
`renamed_mail_costs_little_and_every_reader_gives_it_back_once_its_first_snapshots_are_collected` failed in 38 of 96 runs.

**How it showed.** Of 171 MiB in 60,000 unchanged files, backups that began within 0.3 s of the restart read 107 to 127 MiB again, in six of six. On a new cluster, a second backup sent its listings
whole: 163 kB in place of 30, in 9 of 12 runs of 0.4.0. The snapshots were sound.

**Cause.** A node counts as whole only once it has counted its shards, so until then its groups are in doubt (rule 21). The leader waited for each node's first report, but that comes before the count.
A backup judges its parent once, so a doubt of half a second cost it the whole night.

**Wrong guesses.** That repair reported a gap which wasn't there; and the walk's later looks, which cost only a kilobyte more.

**Fix.** The leader says whether a doubt only awaits a count (`Doubts::await_counts`). A backup with a parent then waits, for a lease at most. A longer wait on the leader wouldn't do: a large node counts
for longer than a request may take. A node that has counted and lacks shards delays nobody.

**Test.** The simulation's `a_backup_that_begins_as_the_cluster_restarts_waits_for_the_nodes_to_count_and_trusts_its_parent`.
