# A listing by 0.4.0 aborted the nodes that have no seat

Found by an independent test of the ledger, by a model.

**How it showed.** In a large cluster, `cairn snapshots` of 0.4.0 aborted each node without the catalog that it turned to, until it met a voter.

**Cause.** Every node checked whether an earlier release could read all records, before it looked whether it led. That check reads the catalog.

**Fix.** Only the leader makes that check. All of a leader's requests also run inside `Replica::with_catalog`, which ends one with a redirect if the node has lost the catalog while it waited.
The leader's jobs are told of their end before the catalog goes.

A placement still has the type of a whole ledger, so the compiler doesn't yet keep a new caller from asking it for snapshots.

**Test.** `placement::an_observer_sends_an_earlier_releases_listing_to_the_leader` in `dev/sim`.
