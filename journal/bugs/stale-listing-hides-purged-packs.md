# A push relied on purged packs that a listing still showed

**Found** by an independent test of the fix for buckets that overshoot their quota, by a model.

**How it showed.** After such a purge the same data was backed up again. With a server whose listings lag, the next push exited 0, and its newest snapshot didn't restore from the mirror.

**Cause.** That purge removed unneeded packs while the newest manifest still named them. A push asked the server only about packs that the listing lacked.

**Fix.** The purge [no longer removes such packs](deposed-purge-removes-needed-pack.md). The first fix asked the server about each unneeded pack, which said nothing of a removal that was still on its way.

**Test.** The simulation's `a_purge_that_cannot_commit_removes_no_pack_that_the_next_push_relies_on`.
