# The mirror's object lock isn't extended, and uncommitted uploads can pass a quota

A7 of the list of known bugs. Found by a review of the design, by a model.

**How it showed.** By reading alone. `docs/mirror.md` and `docs/quotas.md` state both limits.

**Cause.** An object's retention is the bucket's default from when it was written. And a node counts only the uploads of which it gets a shard.

**Fix.** None was built. To extend retention takes a request for each of millions of objects, which the S3 library doesn't offer. Denying the nodes
`s3:DeleteObjectVersion` protects old objects from a stolen node's keys. A node can't take just its share of a quota, since an honest host may
send everything to one group; the leader would have to add up the nodes' counts. The excess is bounded, and is never committed.

Open.
