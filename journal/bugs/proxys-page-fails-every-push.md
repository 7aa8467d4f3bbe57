# Behind a proxy with its own page for 404, every push failed

Found by running the cases of earlier independent tests, by models, whose S3 server sends no body with a 404.

**How it showed.** The first push to an empty bucket failed with "can't read manifests/0000001". It had worked in 0.5.0.

**Cause.** Since [a gateway's 404 counts as an outage](gateways-404-passes-for-gone.md), only S3's code in the body showed that an object is absent. A proxy that replaces the bodies of errors hides that code.

**Fix.** A 404 without a code is checked by a listing of that one key. A gateway that has no way to the server can't answer that. If the listing fails, shows the key or is inconclusive, the 404 is still an outage.
The question for the bucket's lock, which made each push exit 3, is asked again once a listing has been answered. A second such 404 means that there is no lock. If that is wrong, the push claims none, and the next extends all locks.

**Cost.** One more request for each absent object, only behind such a proxy.

**Test.** `only_the_servers_own_word_shows_that_an_object_is_gone`.
