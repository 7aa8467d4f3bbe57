# Restores called shards lost that the journals still had

Found by an independent test of disks, by a model.

**How it showed.** Three nodes started after a power cut with a read-only disk each. Restores that had waited out the outage failed with "too few shards", and one that began three seconds later worked.

**Cause.** A node served while it stored its journal's shards anew, and took their absence from its disks for proof.

**Fix.** The node tracks which shards only a journal has, and answers that it is unavailable for those. After each change of its disks it vouches for no absence until it has listed the journals again, which takes milliseconds if there are none. A journal that can't be read gets the four minutes that an unreadable volume gets.

**Test.** `a_shard_that_only_a_journal_has_is_never_called_absent`.
