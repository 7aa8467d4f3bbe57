# `check` didn't notice a rotten copy of a snapshot's record

**How it showed.** `check --read-data` found nothing, though the nodes' copies of a record had rotted. A recovery without a ledger would have missed that snapshot, until the scrub got there.

**Cause.** A check takes the records from the ledger, and hosts may not read the copies.

**Fix.** It has the nodes verify their copies, as for shards, which also starts their repair. It reports the count as `rotten_records`. That doesn't fail the check, since the ledger has each record.

**Test.** `reading_data_finds_a_rotten_copy_of_a_snapshots_record_and_has_it_replaced`.
