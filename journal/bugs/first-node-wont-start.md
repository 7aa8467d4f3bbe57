# first-node-wont-start

Found by an independent test of the core and the operator's tools, by a model. Also shown by `only-voter-cant-be-recovered`.

**How it showed.** One rotten bit in the log made a node exit at each start: the first node of a healthy cluster, or an only
voter, which `cairn recover` then couldn't ask.

**Cause.** A damaged log that ends while its node is the only voter was refused at start.

**Fix.** The node starts, and never leads from such a log. It catches up if other voters call, and testifies to a recovery
otherwise.

**Cost.** An only voter with a damaged log runs without serving, and says why in its log.

**Test.** `old_copies::an_only_voter_whose_log_has_rotted_stays_up_to_be_recovered`.
