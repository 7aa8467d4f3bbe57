# An unmarked rehearsal took hosts' backups

**How it showed.** A drill was made from the mirror while the original was out of reach. It passed for the successor, confirmed a host's backup, and was thrown away.

**Cause.** `init --mirror` took the original's silence for its loss.

**Fix.** If the original is silent, the admin must pass `--original-is-lost` or `--rehearsal`. An original that answers overrides the first, since a rehearsal can still take the mirror over.
The earlier objection was that this only moves the admin's word, but no word was asked for at all. `cairn dev` asks only when it makes the cluster, and not when it reopens one.

**Test.** `a_cluster_is_made_beside_a_silent_original_only_on_the_admins_word`.
