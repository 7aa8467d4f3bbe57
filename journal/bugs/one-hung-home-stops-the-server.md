# One hung home stopped the server

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** After four requests for an account on a share that hung, nobody got a reply.

**Cause.** The look at a home blocked the threads that serve requests.

**Fix.** It has a thread of its own, one at a time for each home, and a request waits ten seconds for it. That costs a thread's start for each request.

**Test.** `a_home_that_hangs_keeps_one_thread_and_no_request`.
