# A drill took production's backups during an outage

Found by an independent test of the mirror, by a model.

**How it showed.** A host whose credential still named the drill's machine backed up into the drill once production had been away for 30 seconds.

**Cause.** The client inferred a disaster from silence.

**Fix.** The fact is recorded where it is known. `init --mirror` has the old admin's credential, and marks the new cluster as a rehearsal if the old one has a leader, or with `--rehearsal`. Only a take-over clears the mark.
A client that knows any other address passes a marked cluster over. The wait stays for unmarked clusters: without it, a drill whose maker knew none of the original's addresses took a backup in a five-second restart.

**Cost.** In a planned move, hosts need the take-over or an edit of `nodes`. `init --mirror` waits up to ten seconds for silent addresses.

**Tests.** `a_host_uses_a_rehearsal_only_once_that_has_taken_the_mirror_over` and `a_host_uses_a_cluster_that_was_made_after_the_originals_loss`.
