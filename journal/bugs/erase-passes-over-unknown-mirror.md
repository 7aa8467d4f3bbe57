# An erasure exited 0 though it couldn't know all the mirrors

**Found** by an independent test of the mirror, by a model.

**How it showed.** A mirror still showed the erased folder. In one case its first push came just before the ledger was lost. In the other the leader ran 0.5.0, and the mirror's schedule had been ended.

**Cause.** An empty list of mirrors was taken for proof that there are none. The nodes note a mirror on their disks only a moment after the commit, and 0.5.0 can't be asked for the list.

**Fix.** `erase` exits 3 while the hold `lost-ledger` stands, which a recovery sets whenever it may lack a commit, and whenever the leader gives no list. To have the first push wait for the notes wouldn't do, since the nodes that have them may be lost too.

**Cost.** In both states it exits 3 also in a cluster that has no mirror.

**Test.** `a_recovery_from_the_disks_alone_keeps_the_erasure_and_its_undoing`. The leader of 0.5.0 was checked only with the script that showed the bug.
