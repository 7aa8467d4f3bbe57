# A node deleted the journal of a disk whose sync had failed

Found by an independent test of the store, by a model.

**How it showed.** Both disks of four nodes dropped out for some seconds, just after a backup. Every disk came back, and yet a pack of the confirmed backup was lost.

**Cause.** After a failed sync the journal counted as left behind, and could go once each of its shards was listed as sound. The failed disk stayed in service for up to three seconds, and listed those very shards.

**Fix.** A shard stands in for its journal entry only after its disk has synced and has proved to be the disk that was loaded. A load, too, now removes a journal only if it lists all its shards afterwards: a table that was written while the journal was out of reach hid them. It costs one more sync for each stray journal. See [the design](../exact-journal.md).

**Test.** `a_disk_whose_sync_has_failed_does_not_stand_in_for_its_own_journal`, and `a_disk_knows_when_it_lacks_its_journal_and_a_late_journal_is_not_dropped_unlisted`.
