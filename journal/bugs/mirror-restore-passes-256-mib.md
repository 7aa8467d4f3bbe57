# A restore from S3 could take more than 256 MiB

Found by a comparison of the manual's promises with its own figures, by a model.

**How it showed.** The manual promised 256 MiB, and gave 231 to 284 for an aged web host on 32 cores.

**Cause.** The read-ahead was sized for a cluster. Nothing bounded the connections to S3, of which 200 were open, each with a buffer.
A short answer was a slice of such a buffer, and kept it alive while it waited.

**Fix.** A mirror's reader looks half as far ahead, copies short answers, and has at most 96 reads under way. The first two alone saved 25 MiB.

**Measured.** 70,000 files after ten nights, on ten cores, from a mock of S3 with 30 ms a request, three runs each: 227-239 MiB in 13.7-14.8 s before,
and 177-187 MiB in 15.1-16.1 s after. That never passed 256 MiB, and the run on 32 cores wasn't repeated.

**Test.** `reads_that_get_no_answer_open_no_more_connections` checks the bound on reads. No Rust test measures the memory.
