# A snapshot is called damaged for a deleted file's chunk

Open.

**Found by** an independent test of the known bugs, by a model.

**How it shows.** The snapshot restores in full and passes `check`, but `status` and `snapshots` call it damaged, and the cluster
isn't `healthy`.

**Cause.** An amended folder still names the chunks of the files that it has dropped. The nodes have no keys, and can't tell
which.

**Why it stays.** `check` can tell, but the ledger has no command by which it could clear a snapshot, and collection would still
stop at the chunk. No fix was built.
