# A rehearsal that nothing marks takes backups while the original is away

Found by an independent test of the mirror, by a model. It has [since been fixed](unmarked-rehearsal-took-backups.md), against the argument below.

**How it shows.** A rehearsal is made without `--rehearsal` while the original doesn't answer. A host whose credential names its machine backs up into it, and the original later lacks that snapshot.

**Why no fix exists.** Compare a real disaster. The original is silent, the admin runs the same `init` and the same fill, and the host reaches only the new cluster. Every program has the same input in both
cases up to the backup's confirmation. They differ only in whether the original returns afterwards. A real successor must take its hosts' backups, so this one takes them too.

To ask for a take-over first would only move the admin's word from one command to another. It would also leave hosts without backups during a real fill, which may take days.
[What is known is recorded](drill-takes-backups-in-outage.md): a cluster is marked if the original answers, or if the admin says so.
