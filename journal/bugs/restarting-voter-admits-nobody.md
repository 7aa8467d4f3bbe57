# No backup began while a voter kept restarting

Scripts: `restarting-voter-admits-nobody`. Found by an independent test of a record of clients' requests, by a model.

**How it showed.** With `--max-backups` set and 299 of 300 places free, every backup waited for as long as the crash
loop lasted.

**Cause.** Each new leader held the queue back for up to 10.5 s, until the waiters of the last had asked again.

**Fix.** A leader admits at once while over half the places are free, and otherwise counts its short-lived predecessors'
time. It tells the next waiter to ask again just when the hold ends.

**Test.** `admission::backups_begin_while_a_voter_keeps_restarting`.

Without the last part the script passed, but the test with two places didn't: the waiter asked every 10 s, and kept
missing the short terms' ends.
