# Two seeds that aren't traced

**Found** by about 8,000 seeds of the simulation on commit 5aca0d34, where they replay.

**How it showed.** Seed 4137 fails with "P2: the index misplaces a chunk in pack 36.0". Seed 6419 fails with "P7: the shards of pack 44.0 disagree", in the story of wrong parity.

**Cause.** In 4137, one node's volumes went stale, the host went back in time, and its pack was salvaged. So shards of both lives may share that pack's name, as in [an earlier bug](old-disk-passes-for-rewound-hosts-pack.md). That is inferred from the log. Nobody has looked into 6419.

**Open.** Neither has a scripted test.
