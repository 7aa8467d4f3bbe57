# A voter whose log hung kept its followers, its seat and the lead

Found by an independent test of the core, by a model.

**How it showed.** One cause showed in five ways, each with a voter's `data/` frozen or its syncs delayed.

- Sound nodes that took their news from it applied no more commits (`hung-voter-strands-its-followers`), so `gc` waited without end (`hung-voter-stops-collection`).
- It showed as `catching up` for good (`hung-ledger-log-never-fails-node`).
- As the leader it went on leading, and no seat moved (`hung-leader-never-loses-its-seat`).
- As the only voter it held every command for as long as the hang lasted (`hung-sole-voter-hangs-backups-for-good`).

**Cause.** Raft took its disk for failed only once a write had returned an error.

**Fix.** A write that has taken 20 seconds counts as failed until it ends, with all that follows from a failure. So a leader whose disk is that slow now costs an election. Observers leave a voter after one second.

**Test.** The three tests of hung disks in `following` of `cairn-ledger-service`.
