# `cairn serve` gave an old snapshot as `latest`

**Found by** an independent test of [the fix for commands](voters-behind-cut-give-stale-latest.md), by a model.

**How it showed.** The host reached only voters that had missed a recovery. A customer's restore of `latest` put Monday's file over Tuesday's, and was `done`. Staff were warned once in the server's life.

**Cause.** A customer's snapshots are listed by the server's own code, which never asked. And all requests shared one note of having warned.

**Fix.** Each request asks, and has its own note. Listings, searches and pages say that newer snapshots may exist. A restore or download of `latest` is refused, since a warning would come too late or have no place.

**Cost.** While half of the nodes are down, those need a snapshot's id, which the pages always give.

**Test.** `serve::restoring::without_most_of_the_nodes_each_answer_that_rests_on_the_list_of_snapshots_says_so`.
