# A restore from S3 gives up too soon, or never

Open.

Scripts: `mirror-restore-gives-up-early`, `mirror-restore-never-gives-up`. Found by an independent test of the mirror in S3, by a model.

**How it showed.** Under 503s for 200 s, restores failed after 60 to 150 s, where commands wait five minutes. When S3 fell silent for good, a restore
neither ended nor said a word.

**Cause.** `ChunkReader::of_source` has a node's patience of 60 s, not a command's. And by reading, each request has its own count of retries, and nothing bounds the outage as a whole.

**Fix.** None was tried yet. One deadline since the last answer would serve both.

**Test.** Only the script.
