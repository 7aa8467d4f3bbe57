# Repair and sweeping were slow at 53 million packs

It was seen once, in [a run at the target's counts](../a-day.md) (W3): repair rebuilt nothing in two
minutes, and six nodes hadn't finished sweeping after 175 s.

**Cause, for repair.** Its first round surveys all of a node's objects for those with no spare shard, and mends only
those. So with one node lost, mending started after a whole survey.

**Fix.** Once a round has had nothing to mend for 10 s, the next round's objects are mended beside its survey
(`Rounds::mend_ahead`). When the survey finds something worse, that stops after the page in hand. The cost is that such
objects may share the disks with up to 1,024 others. The counts that precede a pass still scan all duties in memory.

**Test.** `repairing::repair_rebuilds_before_its_search_for_worse_cases_has_ended`, which holds the survey up. The run
at 53 million packs wasn't repeated.

**The sweep** removed 1,024 shards at a time. Each lot waited for a digest of the ledger if anything had been committed
since the last, and at that size there is one every 6 s. So beside running backups, a night's 370,000 shards would take a
node over half an hour. Each lot also rewrote tables, and could compact shards that the next was to remove. A lot now has
65,536, and `sweeping::thousands_of_retired_packs_wait_for_one_digest_of_a_busy_ledger_and_not_for_many` counts the digests.

That this slowed the six nodes isn't shown. Compaction of small shards may have: with evenly spread garbage it copies up to 31 bytes for each that it frees, with a sync for each 2 MB, and a round waited for all of it.

A removal now waits for 64 MiB of copying on each disk. The rest is done in the background, where it takes turns with the scrub's weight; before, it gave way to nothing. Only a disk with less than twice its reserve free
is still waited for, since the next batch or backup needs that room. Where there is room, a sync covers 16 MiB. The store's `a_removal_leaves_long_compaction_to_the_background_unless_room_is_short` tests it.

## What remained for a lost node

A later test by a model drained a dead node with 5.7 million shards, and nothing was rebuilt for 67 s. There were four causes.

| Cause | Fix |
|---|---|
| After a pass, repair rested ten times as long as its scan took, and a new loss didn't wake it | A slot that moves to the node ends the rest |
| A pass scanned all duties twice before it began | It scans once, and mends beside that as soon as it has found 1,024 shards missing. It reports nothing until the count has ended |
| Mending ahead of the survey waited 10 to 20 s, and took one page at a time | It waits half a second to a second, and takes two |
| It first gathered half a million missing shards to shuffle, which took 10 s once the above were mended | The first lot has 32,768, and the lots grow |

With the same 5.7 million shards a node, 3,300 rebuilds had been served within two seconds of the drain, and then about 2,000 a second (one run, of a development build on a busy machine).
`cairn status` shows the number of missing shards only once the count has ended, after 12 s or more.

The duties are also taken in the order of what their groups have lost, by the map. So the count meets a lost node's groups first, and the survey the worst ones.
`repairing::a_large_repair_rebuilds_before_its_count_has_ended` holds the count's report up. The end of the rest has no test, since a scan takes no time in the simulation.
