# No backup began while a voter kept restarting

Scripts: `restarting-voter-admits-nobody`. Found by an independent test of a record of clients' requests, by a model.

**How it showed.** With `--max-backups` set and 299 of 300 places free, every backup waited for as long as the crash
loop lasted.

**Cause.** Each new leader held the queue back for up to 10.5 s, until the waiters of the last had asked again.

**Fix.** A leader admits at once while over half the places are free. If any is free as its term begins, the hold counts
from the end of the last backup, which the ledger records.

**Test.** `admission::backups_begin_while_a_voter_keeps_restarting`.

At first each node added up the short terms that it had seen. The script passed, but the test with two places didn't, as
a node that has just restarted has seen none. Having the next waiter ask again sooner didn't help either.
