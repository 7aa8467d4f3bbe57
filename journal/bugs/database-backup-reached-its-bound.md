# A database's backup read as much as its test allows

**How it showed.** On an overloaded machine, `record::databases::from_thin_snapshots_on_stripes` failed after its `pvmove`, with 0.259 of the tables read and 0.259 allowed. A second run failed at the same step, with 0.255 and 0.248. The restores were exact.

**Cause.** It is inferred. The bound is derived from the mean reach of a chunk, while the cuts depend on a random key and random rows, so chance is likely.
The fourteen such backups of the first run read 0.199 to 0.259, with a mean of 0.222, against a mean bound of 0.253. Fourteen of commit `58666157`, on a quieter machine, had a mean of 0.221 and at most 0.239. The code that decides what to read is the same.

The readings of one stack rise and fall together, as they would if its key made longer or shorter chunks.

**Fix.** The test now also computes what the design must read, from the chunks that the last snapshot really has. A backup may pass the old bound only if it keeps to that.
Holding the sum of a stack's backups to the bound was tried first, and an independent review, by a model, found that weaker.

**Test.** The same five tests. Each prints both bounds, and asserts that the chunks' mean length is under 120 kB, so that longer chunks can't raise the second bound unseen.
