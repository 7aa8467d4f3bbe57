# Repair and sweeping were slow at 53 million packs

Open for the sweep. It was seen once, in [a run at the target's counts](../a-day.md) (W3): repair rebuilt nothing in two
minutes, and six nodes hadn't finished sweeping after 175 s.

**Cause, for repair.** Its first round surveys all of a node's objects for those with no spare shard, and mends only
those. So with one node lost, mending started after a whole survey.

**Fix.** Once a round has had nothing to mend for 10 s, the next round's objects are mended beside its survey
(`Rounds::mend_ahead`). When the survey finds something worse, that stops after the page in hand. The cost is that such
objects may share the disks with up to 1,024 others. The counts that precede a pass still scan all duties in memory.

**Test.** `repairing::repair_rebuilds_before_its_search_for_worse_cases_has_ended`, which holds the survey up. The run
at 53 million packs wasn't repeated.

**The sweep** was only read, and has no script. In compaction each turn of the loop frees a volume's garbage or accepts
it, and no way to spin was found. But each turn scans all volumes for the next, and a round of collection waits for it.
