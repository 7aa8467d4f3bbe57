# A recovery from an old voter's copy undid an undelete and a quota

Found by an independent test of the ledger, by a model.

**How it showed.** The snapshot was back in the trash, and the next collection destroyed it.

**Cause.** The recovery knew that its copy lacked commits, and yet believed its trash and its quotas.

**Fix.** It then lists the trash again, and takes quotas from the nodes' later notes. The admin has to forget those snapshots once more.

**Test.** `an_old_voters_copy_undoes_no_undelete_and_no_quota`.
