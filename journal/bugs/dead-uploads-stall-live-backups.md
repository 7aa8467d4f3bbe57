# Uploads of dead hosts held a node's room

Its script is lost. Found by an independent test of the client and the network, by a model.

**How it showed.** Hosts died in mid-upload, and other backups stood still.

**Cause.** Each such request kept its whole reservation for 45 s, and that time began only once it had room. So the dead
took turns, 256 MiB at a time, and a live request that had once been slow queued behind them all.

**Fix.** A request of which nothing arrives for 2 s keeps only what it has filled, in a pool of its own, and queues
again when it goes on. If that pool is full, it is cut off.

**Test.** `uploads_of_dead_hosts_make_way_for_one_that_goes_on` in `base/net/tests/transport/stalls.rs`.

**Cost.** Up to 256 MiB more on a node for hosts, and as much for nodes. Live uploads can still wait 2 s for each 256
MiB of dead ones.
