# 0.2.0 calls a newer snapshot damaged

Open. Found by an independent test of the known bugs of hosts, by a model.

**How it shows.** At level 3 or later, 0.2.0's `snapshots` prints `(DAMAGED)` beside a sound snapshot, and exits 0.

**Why it stays.** The released program says so of any record that it can't open. A node could only refuse it the
listing, but its backups send the same request to find their series, and would fail. An upgraded `snapshots` is right.
