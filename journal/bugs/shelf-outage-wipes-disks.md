# Disks that came back from an outage were wiped

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** With more than `m` disks away for a while, their slots moved and counted as filled without the shards. The
disks were swept on their return, or their node was removed. The scripts `late-disks-are-wiped` and
`gone-node-removed-with-its-shards` show the same.

**Cause.** The new node of a slot gave up an object that seemed lost, even if copying its shard had failed. A read error, an
unmounted disk and a node that was still starting all passed for proof.

**Fix.** A slot is filled only once each earlier holder has handed over its shard of every such object, has said with all its
disks listed that it has none, or is given up. No node sweeps the shard of a pack that may be found.

**Cost.** While a lost pack's shard can't be copied, no move to that node ends.

**Test.** `health::outages::slots_that_move_while_too_many_disks_are_away_take_their_shards_along_once_those_return`, and
`gaps::a_node_that_was_given_up_is_not_removed_while_it_has_shards_that_lost_packs_need`.

Making a failed copy count as "try later" would also have kept the pack from being marked lost, which backups need. So the two are
decided apart.
