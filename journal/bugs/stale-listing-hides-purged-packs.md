# A push relied on purged packs that a listing still showed

**Found** by an independent test of the fix for buckets that overshoot their quota, by a model.

**How it showed.** After such a purge the same data was backed up again. With a server whose listings lag, the next push exited 0, and its newest snapshot didn't restore from the mirror.

**Cause.** That purge removes unneeded packs while the newest manifest still names them. A push asked the server only about packs that the listing lacked.

**Fix.** It also asks about each pack that is dated as unneeded. That costs one request for each, in every push until the pack expires.

**Test.** The simulation's `an_unneeded_pack_is_not_relied_on_again_by_the_word_of_a_listing`.
