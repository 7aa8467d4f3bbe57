# What an aged guest costs

## The problem

Images in layers are what `cairn vm` makes, and their restores had never been measured. The goals are 3 times the heads' floor for a snapshot of the last day, 4 at two weeks, and a store of 1.4 times the ideal.

`cairn-lab aged-guest --nodes 11 --code 8+3 --mebibytes 640` ages one disk for 60 days on modelled disks, with thinning and a daily collection. The runs of this section [lacked their spot checks](#with-spot-checks). On each of the last three days, just before collection,
a client on two cores restores with a node down. Every restore was compared. Cells are the range of those three days, and the first three rows are of one store.

| | Newest: heads over the floor | Read over the image | Seeks | Two weeks old |
|---|---|---|---|---|
| Before | 8.6-9.0 | 3.3-3.4 | 2,300-2,370 | 5.3-6.6 |
| A large pack in one read | 7.0-7.2 | 2.4-2.6 | 1,900-1,950 | 5.5-6.1 |
| **And four times the look-ahead** | **4.2-4.3** | 2.2-2.3 | 750-810 | **3.8-4.0** |
| And packs worn at 2.05, not 2.5 | 4.2-4.3 | 2.3 | 760-820 | 3.3-3.4 |

- Collection's packs of 32 MiB were read 10 MiB at a time. The part with the missing shard then read all other shards a second time.
- Rewriting keeps each backup's chunks together, so each stretch of the image that the schedule knows costs a seek for every backup. On two cores it knew some 13,000 chunks. It now takes 20 MiB for that once it needs the spool.
- Both took a restore with a node down to 139-149 MiB. Rebuilding range by range, without joining the ranges first, brought it to 116-128.
- The last row copies 1.98 times the changes, for 1.61, and does nothing for the newest snapshot. It wasn't kept.

## With spot checks

The benchmark set back only the backups' clock. A snapshot has the ledger's time, so each parent seemed to lie in the future, and nothing was due. Now the nodes' clock moves too, and the benchmark prints what was checked. Each row is one run.

| | Newest | Two weeks old | Collection copies, over the changes | Store over the ideal | Cache |
|---|---|---|---|---|---|
| Without spot checks | 4.3-4.5 | 3.8-3.9 | 1.55 | 1.28 | 0.95% |
| **With them, as built** | **3.9-4.1** | **3.7-3.8** | 1.94 | 1.27 | 0.90% |
| A chunk is stored again once half is overwritten | 3.7-4.0 | 3.3-3.6 | 2.28 | 1.31 | 0.93% |

The last row gains a twentieth for 18% more copying, and wasn't kept.

## What is left

**The newest snapshot misses its goal.** By a model of the blocks alone, its chunks hold 1.56 times the image, since overwritten blocks stay in them. In perfect packs that would cost about 2.3.

| The spot check stores a chunk again once it is overwritten by | Never | Three quarters, as built | Half | A quarter |
|---|---|---|---|---|
| The newest snapshot's chunks, over the image | 1.68 | 1.56 | 1.39 | 1.26 |
| All kept snapshots' chunks, over the ideal | 1.17 | 1.18 | 1.26 | 1.44 |

So that trades one goal for the other. A chunk for each lone block gives 1.37 and 1.11, but over twice the index.

The look-ahead now covers about all of this image. A disk of 40 GB has some 40 such stretches, which adds about one floor (calculated), while its packs are fuller. Rewriting in the order of the image would remove that. The mark would have to carry each chunk's offset.

A collection that copied took the heads 0.07 to 0.11 s for each MB. At the target's 200 GB for each disk and day that would be four to six hours, but this store's packs are far smaller than the target's.

## Room

The store takes 1.28 times the ideal, of which 1.20 is live, and 1.30 with a disk of 384 MiB. Nothing was changed for that. The earlier 1.64 came from a benchmark in which one of two guests kept only its last day.
With so short a retention the overwritten blocks are all waste, and the model's 1.56 applies. The host's cache took 0.9 and 1.0% of the image in two runs.

## Spot checks

A backup every four hours checks a 168th of the disk's data, so a full disk with changes of 0.5% is read 2.2 times its changes. A cycle of 35 days would make that 1.95. It was tried and dropped: a missed write would stay
unseen for a week longer, and under even writes the newest snapshot held 2.13 times its size, where it holds under 2.
