# `gc` didn't name a node that was down

Scripts: `purge-is-silent-about-down-node`. Found by an independent test of leads from other tests, by a model.

**How it showed.** `gc --purge` exited with 0 and said nothing of a node that kept its shards of the purged data.

**Cause.** Only nodes that were up were asked to remove packs, or named.

**Fix.** After retiring packs, the round names each node that is down. The exit code stays 0: no host can find those
chunks, and the node removes them when it is back.

**Test.** `collection::waits::a_node_that_is_down_as_the_round_begins_is_named`.
