# A lock that wasn't renewed passed without a word

This is also `gateways-404-ends-renewal-of-locks` and `push-waits-silently-for-wrong-status`.

**Found** by an independent test of the mirror, by a model.

**How it showed.** A server refused each renewal with `MethodNotAllowed`, and the push reported the new date. A gateway answered the question about the lock with its own 404, and pushes renewed nothing.
Against a server that ignores ranges, a push tried again for minutes and printed nothing.

**Cause.** The first answer was taken for a delete marker, and the second for a bucket without a lock. Only the node's log had the reason for a failed attempt.

**Fix.** A refusal counts as done only if the object turns out to be gone. A foreign 404 counts as a refusal to say, which is an alarm only while a lock that pushes have kept up still runs. The waiting command prints why an attempt failed.
A wrong status still counts as an outage, since a gateway's page for a passing one looks the same.

**Tests.** `a_push_is_incomplete_if_the_server_or_a_gateway_keeps_it_from_renewing_the_lock` and `a_push_that_tries_again_says_why_while_it_waits`.
