# A gateway's 404 passed for S3's word that an object is gone

Found by an independent test of the mirror, by a model.

**How it showed.** While a gateway had no way to the server, a reader took packs for lost or an older manifest for the newest, and a purge counted objects as removed.

**Cause.** Only the requests of object lock looked at the body of a 404.

**Fix.** A 404 counts only with one of S3's codes, and not with `NoSuchBucket`. Any other is an outage. `HEAD` has no body, so its 404 is confirmed by a read of one byte.

**Cost.** One more request for each object that is looked for and absent.

**Test.** `only_the_servers_own_word_shows_that_an_object_is_gone`.
