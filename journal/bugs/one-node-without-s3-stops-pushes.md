# One node that can't reach S3 fails every push

Open.

Scripts: `one-node-without-s3-stops-pushes`. Found by an independent test of the mirror in S3, by a model.

**How it showed.** A follower's way to S3 was down. Each push exited 1 after ten attempts and 466 s. With that node off it took 0.3 s.

**Cause.** A failure of a worker's `Connect` step isn't remembered, so `Pusher::persist` enlists the same node each time.

**Fix.** None was tried yet. Such a worker could be left out of later attempts, as one with a failed disk is.

**Test.** Only the script.
