# One node that couldn't reach S3 failed every push

Scripts: `one-node-without-s3-stops-pushes`. Found by an independent test of the mirror in S3, by a model.

**How it showed.** A follower's way to S3 was down. Each push exited 1 after ten attempts and 466 s. With that node off it took 0.3 s.

**Cause.** A failure of a worker's `Connect` step wasn't remembered, so `Pusher::persist` enlisted the same node each time. A leader without S3 failed at once, and
so did a push with one node whose clock S3 refuses.

**Fix.** A worker that fails that step while another passes it is left out of the push, which names it. The step also writes, since a mount may be read-only. A leader that can't reach the mirror asks every
node to try, and [hands the push](../long-tasks.md) to a voter that succeeds. The refusal of a wrong clock now names the clock.

**Test.** `a_push_does_without_a_node_that_cannot_reach_the_mirror_even_if_that_leads` and `a_push_does_without_a_node_that_can_only_read_the_mirror`.
