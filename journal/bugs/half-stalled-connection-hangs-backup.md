# A connection that stalled one way hung a backup

Its script is lost. Found by an independent test of the client and the network, by a model.

**How it showed.** Requests no longer reached a node, but its bytes reached the host. The backup never ended.

**Cause.** While any request ran, the node said that it was alive, and the host took that for an answer to all. A
cancellation couldn't arrive either. A stall within a request's body was already cut off, but not one before or in its
header.

**Fix.** A node that is waiting for a frame says how many it has read, as a reply to call 0, which earlier releases
ignore. The host gives up a connection on which that stays short for as long as it would bear silence.

**Test.** `a_request_that_never_arrives_fails_though_the_peer_shows_life_for_another` in
`base/net/tests/transport/stalls.rs`.

Putting the count into the frame `alive` would have made earlier releases take the link for slow. A node of an earlier
release sends no count, so the hang can happen until it is upgraded.
