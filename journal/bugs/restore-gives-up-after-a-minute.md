# A restore gave up on silent nodes after a minute

Found by a comparison of the manual's promises, by a model.

**How it showed.** Commands are promised to wait out five minutes of outage. With too many nodes down and the ledger up, a
restore called files damaged after one.

**Cause.** Commands shared the patience of the nodes' own jobs, which simply try again later.

**Fix.** What a user reads waits five minutes. A restore of data that is out of reach for good, or a read of a mounted
snapshot, takes that much longer to say so.

**Test.** `a_restore_waits_out_four_minutes_without_enough_nodes` in the simulation.
