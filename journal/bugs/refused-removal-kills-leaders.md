# A faulty S3 server killed or filled the leader

Scripts: `refused-removal-kills-leaders`, `endless-listing-fills-leader`, `short-outage-ends-push`. Found by an
independent test of the mirror, by a model.

**How it showed.** A refusal that named a key which wasn't asked for aborted one leader after another. A repeated page
of a listing was followed for ever. An outage of 20 seconds ended a push.

**Cause.** The library unwraps in its bulk removal, and believes every continuation token. Its random pauses shrink on
average, so eight retries took two to six seconds. Any attempt that couldn't list the manifests was taken for a wrong
address.

**Fix.** Objects are removed one by one, which costs a request each. Cairn turns the pages itself: it fails at a token
or first key that it has seen, asks again for a page that was cut off, and steps over a key that the library can't
parse. Retries last about half a minute, and only a first attempt counts as a wrong address.

**Test.** `mirror::faults::a_foreign_key_an_odd_refusal_and_an_endless_listing_harm_no_node` and
`a_push_outlasts_an_outage_that_begins_while_it_sends`.
