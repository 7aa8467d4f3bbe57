# A restore waits 10 to 20 minutes for a dead cluster, not five

Open. Found by an independent test of the nodes under faults, by a model.

**How it shows.** All nodes die in mid-restore and stay down. Of six restores, five gave up after 602 s and one after 1,203 s, with exit 1 and the right reason. The backup of a command's output took 630 s.

**Cause,** by reading. Each request to the ledger has five minutes of its own. `ChunkReader::patiently` starts its clock only when the first has failed, and then asks again.

**Why it is left.** No fix was built. One patience for all of a client's requests would do, but nodes use that client too, and no data or answer is at stake.
