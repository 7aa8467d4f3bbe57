# A node could panic as it stopped

**Found by** an independent check of the promises, by a model, in one of 14 orderly stops. The code was the same in 0.6.0.

**How it showed.** A node that was collecting got SIGTERM, left the ledger, and then aborted with "no epoch follows the last". No data was at risk, but its unit had failed.

**Cause.** The runtime's shutdown drops tasks one by one while others still run. The heartbeats' task went first, and a lease took the end of its channel for news.

**Fix.** A lease now goes on waiting, as whoever awaits a vanished task does. And a node no longer shuts its runtime down, so its tasks all end at once, with the process, as they do in a crash.
That also rules out a task that polls a timer after the shutdown, which panics too.

**Test.** `the_end_of_the_heartbeats_task_is_no_news`, in the ledger service's tests.
