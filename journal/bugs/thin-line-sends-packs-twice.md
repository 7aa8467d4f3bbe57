# On a thin line a push gives up sound uploads near their end

Open. Found by an independent test of the mirror's fixes, by a model. The fix of [a pack that is never answered for](unanswered-pack-stalls-push.md) brought it, and is kept, since that stalled a push for 30 minutes a try.

**How it shows.** At 3.2 Mbit/s a node, 62 MiB took 326 s and went twice, where it had taken 164 s. At twice that rate nothing is sent again.

**Cause.** `S3::create` allows two minutes until it has seen a write end, and each push starts afresh.

**Not built.** Keeping the slowest write for the life of the node, or letting the first try run on beside the second.
