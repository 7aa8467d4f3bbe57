# A journal that had been replayed counted as lost, and an emptied one as whole

Found by an independent test of recoveries, before the change was released, by a model.

**How it showed.** After a power cut a recovery exited 3 though nothing was lost. With an emptied journal it exited 0 without four snapshots.

**Cause.** A disk's flag was lowered only if it listed every shard of the journal. It doesn't list one that has been removed since, and an empty journal has none.

**Fix.** The flag is raised after the first batch, and lowered by any replay that finds a record. A journal that has lost only its end still passes.

**Test.** `a_journal_is_missed_if_it_was_emptied_but_not_if_one_of_its_shards_was_removed`.
