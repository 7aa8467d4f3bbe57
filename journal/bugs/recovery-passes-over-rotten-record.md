# A recovery passed over a rotten record, and exited 0

**Found by** an independent test of recoveries, by a model.

**How it showed.** Every copy of one snapshot's record was rotten, and then every ledger was lost. The recovery dropped that snapshot, and reported no problems.

**Cause.** Only the plan could doubt the list of snapshots, and it goes by which nodes have kept their disks. The adoption merely counted what it couldn't read.

**Fix.** If no copy of a record can be read, and no ledger is known to be complete, the adoption notes that snapshots may be missing, and the recovery exits 3. The note is the empty hold `lost-snapshots`,
so it outlasts an interrupted run, and needs no new format. A rotten record that no table covers isn't even listed, so a node that finds a gap before a volume's
[noted length](shortened-volume-hides-missing-snapshots.md) counts as one that has lost shards.

**Left.** While the ledger still has such a record, repair stores it again once a read or the scrub has found the rot. `check` doesn't read it.

**Test.** `a_recovery_doubts_its_list_if_it_meets_a_rotten_record_that_no_ledger_accounts_for` in the simulation.
