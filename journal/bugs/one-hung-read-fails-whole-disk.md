# One hung read took a whole disk out of service

**How it showed.** One read of a volume never returned, while the disk answered all others. After 20 s the disk was `failed`, and after four minutes all of it was rebuilt.

**Cause.** Any call that hung counted against the disk, on purpose: it kept its turn in the disk's schedule, or a lock, and so stopped other work.

**Fix.** Reads of shards hold no lock, so they are counted apart. Once one is 20 s old and the disk has taken a write since, its shards count as rotten, and are rebuilt. Its caller
is released, and further reads of those shards are refused, since each would tie up another thread. With more than four such reads the disk goes out of service as before, though 20 s later than it did.
The thread registers the read, since its caller has usually gone round the node long before. A hang in compaction still fails the disk, because that holds a lock.

**Test.** `a_read_that_hangs_costs_its_shard_and_only_many_cost_the_disk`.
