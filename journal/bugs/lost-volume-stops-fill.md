# Over 64 rotten packs in a row stop a fill

Open. Found by an independent test of the fixes to the mirror, by a model. Its script takes 500 s, so CI has none.

**How it shows.** S3 fails the reads of 70 of 76 packs. Each fill exits 1 with no snapshot. With 60 it takes all, and its check names the damage.

**Cause.** `Patience::judge` takes so many verdicts in a row for an outage behind a cache. A fill reads in the order of pushes, so a lost volume's packs are neighbours.

**Fix.** None was tried yet. At the limit it could try a pack from elsewhere in the list.
