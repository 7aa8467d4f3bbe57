# The fleet's pages showed better news than the commands

**Found by** a test of the pages in a browser, by a model.

**How it showed.** An open overview stayed "Healthy" with the cluster dead. It left out hosts that `status` called old, a page past the list's end gave the all-clear, and a revoked host or a failed test showed "ok". A search called backups damaged for which it only lacked the key.

**Cause.** Each page chose its own part of the facts, and none said when it was read.

**Fix.** Staff's pages have their time, and the overview reloads each minute. It names all hosts that need a look, and the nodes that are down. A host has the same badges on each page, long lists have pages with a count, and a search gives its reasons.

**Test.** `an_operator_finds_why_a_job_failed`.
