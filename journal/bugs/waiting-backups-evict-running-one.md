# Hosts that only wait for their turn evict the backup that runs

**Found by** an independent test of overload, by a model.

**How it showed.** `--max-backups 1`. A host that was enrolled last runs a dump. Earlier hosts start backups and wait. The dump is evicted after one lease, and exits 1 with
"writer 1 was closed, most likely after a long silence". No waiter fails. Shown on one node with 256 files, 160 waiters and a lease of 10 s, and with 1,024 files, 620 waiters and the default lease. Without the limit the dump exits 0.

**Cause** (by reading). `net/src/places.rs` ranks connections by host id alone. Each waiter holds a place at the leader by polling, so the running backup's connection is displaced and its
heartbeats get `crowded`. The leader counts that as the writer's silence. A stream has no second pass.

**Load at which it begins.** More connections of earlier hosts than 9/16 of the leader's limit, for one lease: 576 at 1,024 files.

**Fix.** When its places are full, a node takes one from a host that has no open writer before any other. Operators still come first. All nodes read that from the ledger, so they still prefer the same hosts.

Not to count a lease down while its host is refused was rejected: the backup would stay shut out by the very hosts that wait for it.

**Cost.** A full node passes over the open writers for each new connection. While running work has all its places, a host that was enrolled earlier waits like any other, also for a restore.
Running backups still displace one another if they alone need more places than there are.

**Tests.** `hosts_that_wait_for_their_turn_leave_a_running_backup_its_connection` fills a node's twelve places with waiters, and counts evictions. `operators_come_first_then_hosts_at_work_and_then_those_enrolled_first` has the order.
