# A recovery exited 0 though a snapshot had gone with the end of a volume

**Found by** an independent test of recoveries, by a model.

**How it showed.** The only node lost its ledger, and its volumes were put back from an earlier copy. The recovery listed one snapshot of two, and showed no doubt.

**Cause.** A node knew that a volume or a journal had vanished, but nothing outside a volume said how long it should be.

**Fix.** Before a node acknowledges a snapshot's record, it writes the volume's length into the file beside the volume, and syncs that. A start that finds less, after it has replayed
the journal, notes the loss until repair has ended, and a recovery counts that node as one that has lost shards. Packs need no such note, since the check finds those that are missing.

**Cost.** Each copy of a record takes one more small sync on its data disk, also where there is a journal.

**A second find.** Records that 0.5.0 stored had no note, nor had those whose note a full disk refused. Now a start writes every note that is missing or behind, and a record is refused if its note can't be written.
That goes for compaction's copies too: a disk that has just taken a volume's worth of them has room for one more block.

**Tests.** `a_recovery_doubts_its_list_if_a_volume_was_cut_short` and its twin for the release before in the simulation, `a_snapshots_record_is_refused_if_its_volumes_length_cannot_be_noted`, and `a_record_that_went_with_the_end_of_a_journal_is_missed_until_repair_has_ended`.
