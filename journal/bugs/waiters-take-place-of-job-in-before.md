# Waiting hosts take the place of a job whose `before` runs

**Open.** An independent test of nodes that are short of open files found it, by a model. 0.7.0 has it too.

One node has 80 open files, and `--max-backups` is 1. The host that was enrolled last has its turn, and its `before` has stopped a service. Fourteen earlier hosts then wait.
The job has no writer yet, so the node counts it as idle and gives its connection away. Its place lapses, and later backups pass it.

The node should also prefer hosts for which the leader keeps a place. It belongs with `queued-job-loses-its-place`, since recording the place in the ledger would close both.
