# A running push undid a longer delay

**Found** by an independent test of the mirror, by a model.

**How it showed.** While `mirror push --delay 8s` was sending, `mirror schedule --delay 365d` succeeded. The push then put its own delay back, and the mirror dropped a snapshot's only copy. No release had this.

**Cause.** The push saw the longer delay before its commit and started again, and every attempt recorded the delay that the command had named.

**Fix.** A push remembers the ledger's delay as it has found or left it, from before it waits for its turn. If the ledger's is longer than that, the push takes it and says so. The value travels with the progress, so a new leader gets it too.

**Cost.** A push that waits behind one which lengthens the delay doesn't shorten it, and must be run again.

**Test.** `a_push_that_names_a_delay_keeps_a_longer_one_that_was_set_meanwhile`.
