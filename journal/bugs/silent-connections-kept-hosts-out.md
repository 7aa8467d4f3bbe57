# Silent connections kept hosts out

**How it showed.** A program with no credential opened 980 connections to a node that takes 192, and said nothing. A host's listing waited until they were gone.

**Cause.** A full node stopped accepting, and gave each silent caller ten seconds.

**Fix.** When a full node has a new caller, it drops its oldest connection that hasn't proved who it is. Each gets one second first, or a fleet that connects at once would drop its own handshakes.
The queue thus moves by all of a node's free places each second, which is more than the kernel's backlog of 4,096 under the package's limit on open files.

**Test.** `a_full_server_drops_its_oldest_silent_callers_and_no_others`.
