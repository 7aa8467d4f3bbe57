# A read that hangs in compaction stops all collection

Scripts: `hung-compaction-stops-all-gc`. Found by an independent test of disks, by a model.

**How it showed.** `gc` didn't end and no node freed more space, while the cluster stayed `healthy`.

**Cause.** The reads of `Log::copy` aren't watched as the others are.

**Fix.** None was tried yet.

**Test.** The script.

Open.
