# recover-revives-purged-snapshot

Open. Found by an independent test of the known bugs, by a model.

**How it showed.** A snapshot was purged while a node was off. Every copy of the ledger was then lost, and `recover` listed the
snapshot again from that node's shards.

**Cause.** Only the ledger records that a snapshot was forgotten.

**What was weighed.** A record that only one of its holders has may have been purged, or the other holders may have lost their disks.
The disks look the same, and to guess "purged" would lose a confirmed backup. A fix needs tombstones stored as objects. For now
`recover` says that forgotten snapshots may be listed again.
