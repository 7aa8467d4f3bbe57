# A merge of two ledgers may lose a host's hold, if its name was used again

Open, and not traced. Found by an outside checker, written by a model, in both of two runs with one seed at level 4.

**How it shows.** A cluster was recovered into two. One side put host `h5` under a hold, and went on backing it up. The other removed `h5`, and added a new host of that name. After `recover --anew` merged
them, the hold named `h5 (former)`, and the checker counted the first side's new snapshots as outside it: three in one run, and one in the other. They were still there, and a third run showed them listed under `h5`, the name that the new host has.

**What isn't known.** Whether the new host can read them, and whether its backups would expire them. The checker also missed the
host's quota and rules, but it compares those by name, so that may be its own mistake.

**Why it has no test.** None was written. No fix was tried.
