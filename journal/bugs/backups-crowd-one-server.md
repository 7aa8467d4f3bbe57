# Every backup was written so that one server could lose it

Scripts: `backups-crowd-one-server`. Found by an independent test of the store, by a model.

**How it showed.** With two racks and servers of 3, 2 and 2 nodes, `status` said that data is spread over the servers.
Each backup put three shards on one, and didn't restore without it until a slot had moved.

**Cause.** New groups and replacements evened out the racks first.

**Fix.** A node whose server already has as many slots as the group has parity comes last.

**Test.** `groups_are_spread_over_the_servers_where_the_racks_are_too_few` in `cluster/ledger/src/policy/domains.rs`.
