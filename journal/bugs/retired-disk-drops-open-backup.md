# A retired disk left with the packs of a running backup

Scripts: `retired-disk-drops-open-backup`. Found by an independent test of the nodes and their disks, by a model.

**How it showed.** On a cluster of one node, a disk was retired during a dump. It left within seconds with 48 MiB of
acknowledged packs, and the dump failed.

**Cause.** Repair learnt of uncommitted objects only from other nodes. The check before a commit also took a whole shard
on a leaving disk for gone. Reading the code showed a like fault: a recovery doesn't list the packs that it couldn't
read, so a disk could leave with their shards.

**Fix.** The shards of unsettled writers on the node's own disks that are out of service are duties of repair. A survey
says which shards are whole on a leaving disk, and the check before a commit counts them. No disk with shards leaves
during a recovery.

**Test.** `gaps::a_disk_that_is_retired_hands_over_the_packs_of_an_open_backup_that_no_other_node_has` and
`no_disk_with_shards_is_let_go_during_a_recovery`.
