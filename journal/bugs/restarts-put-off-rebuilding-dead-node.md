# Restarts put off the rebuilding of a dead node

Found by an independent test of the known bugs, by a model.

**How it showed.** The other nodes were restarted 20 minutes after one had died. The wait of half an hour began again.

**Cause.** Each node counted that time only in memory.

**Fix.** From level 6 the ledger records its age when a node goes down, and the leader commits the age every three minutes during the wait. Time in which the whole cluster is off, or the node's site is away, doesn't count.

**Test.** `restarts_of_the_others_do_not_put_off_the_rebuilding_of_a_dead_node` and `the_last_node_of_a_returning_site_gets_the_whole_wait` in the simulation.
