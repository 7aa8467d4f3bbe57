# A snapshot that restores is called damaged

Open.

**Found by** an independent test of the known bugs, by a model.

**How it shows.** One chunk of a pack has wrong bytes, and `check` rejects the pack. A snapshot that needs only its other chunks
restores, but `snapshots` and `check` call it damaged.

**Cause.** The ledger rejects whole packs, and the cluster no longer mends or copies such a pack.

**Why it stays.** Calling the snapshot whole would hide that its data has lost its protection. A fix needs a key holder to copy
the sound chunks into a new pack. The host's next backup does that, if it still has the files.
