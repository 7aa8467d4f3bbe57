# Repair and sweeping were slow at 53 million packs

Open. It was seen once, in [a run at the target's counts](../a-day.md) (W3): repair rebuilt nothing in two minutes, and
six nodes hadn't finished sweeping after 175 s.

**What was tried.** Only reading, since that run wasn't repeated. Repair's first round surveys all of a node's objects
for those with no spare shard, and mends only those. So with one node lost, mending starts after a whole survey. That is
a delay and no hang, and mending during the survey would put the least protected objects last. In compaction each turn
of the loop frees a volume's garbage or accepts it, and no way to spin was found.
