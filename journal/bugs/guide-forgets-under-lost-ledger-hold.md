# The guide forgot snapshots under the hold that forbids it

**Found** by an independent test of recoveries, by a model.

**How it showed.** After a recovery without a ledger, the guide said to forget the revived snapshots and then to release `lost-ledger`. That hold refuses every such `forget`.

**Fix.** The guide has the admin note them, release the hold, and then forget them and push. Only the manual changed, so there is no test.
