# On a thin line a push gives up sound uploads near their end

Found by an independent test of the mirror's fixes, by a model. The fix of [a pack that is never answered for](unanswered-pack-stalls-push.md) brought it, and is kept, since that stalled a push for 30 minutes a try.

**How it shows.** At 3.2 Mbit/s a node, 62 MiB took 326 s and went twice, where it had taken 164 s. At twice that rate nothing is sent again.

**Cause.** `S3::create` allows two minutes until it has seen a write end, and each push starts afresh.

**Fix.** A node's first pack has the line to itself, and four times its duration counts as the slowest write. That costs a wide line one pack's time in each push.
The same 62 MiB then took 164 s and went once, in one run.
Below about 1.1 Mbit/s a node, that one pack is still begun again. The library shows no progress of an upload, so there a thin line can't be told from a lost answer.

To keep the slowest write for the life of the node wouldn't have helped the first push. To let the first try run on beside the second would still have sent both.

**Test.** `the_first_pack_goes_alone_and_its_time_sets_the_limit_of_the_others`.
