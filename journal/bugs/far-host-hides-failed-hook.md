# A far host never told the cluster of a failed hook

Found by an independent test of jobs, by a model. At a round trip of 700 ms the job failed each night and stayed `complete`.

**Cause.** Connecting, finding the series and sending the note had 2 s in all, and running out was silent.

**Fix.** A named job waits 20 s, and warns if the cluster wasn't told.

**Cost.** With the cluster down, a named job that can't begin takes 20 s to fail.

**Test.** `a_named_job_waits_for_a_slow_cluster_to_tell_of_its_failure` in `cairn/tests/cluster/series/identity.rs`.
