# A stampede on two cores seemed to upload everything again

Fixed, but for writes that are made again. Found by an independent test of the fleet, by a model. 300 hosts saved the same 16 MiB, and sent 3.9 to 5.2 times the ideal,
where 0.2.0 sent 1.8 to 1.9.

**Cause.** The guess was that claims lapse under load. But the logs showed each shared chunk uploaded once. The script's folder has mode 0700, so
since 0.3.0 each file's short last chunk is [private](../private-files.md#large-closed-files-and-streams): 110 kB for each host, and
twice the ideal in all. That is meant, and stays. The 1.8 of 0.2.0 is mostly each host's own trees.

A copy of the script with the folder at 0755, with release builds on two cores of a busy machine:

| Build | Sent over the ideal | Seconds |
|---|---|---|
| 0.2.0 | 1.80-1.88 in six rounds | 6-10 |
| 0.3.0 | 1.82-1.85 in four | 16-20 |
| 0.4.0, before its release | 1.86-2.01 in five | 35-42 |

## Later, one round of two sent 17 times the ideal

It didn't recur in a dozen plain rounds. With the nodes at a niceness of 8 it did, at 6 to 10 times, in the rounds that took over a minute.
The guesses were that claims lapse, or that the leader marks starved nodes down. Claims that live by heartbeat changed nothing, and no node was marked down.
A build that logged the reason for each upload then showed 1,528 chunks in one round whose stored copy the host had failed to verify.

**Cause.** A host waited 10 s for the nodes that verify another's copy, and then uploaded its own. Lookups go on waiting while the leader is slow too,
but verification didn't. Failures to verify parity also added up to those 10 s although attempts between them succeeded.

**Fix.** Both now use one `Patience`. With the nodes at a niceness of 8, a new cluster's first round sent 2.5, 7.1 and 10.0 times the ideal before, and 1.85 to 1.94
in five runs after. The machine's load varied, and none of those five took over 55 s, so they are weaker evidence than the test.

**Test.** `a_copy_whose_nodes_are_silent_for_a_minute_is_not_sent_again_while_the_leader_is_slow_too`.

**What remains.** A claimant writes a pack again when a starved node is silent. That made the 2.5 above, and doesn't grow with the number of hosts.

## The time

The rounds were slow because each backup of a recent file [searched `/proc`](direct-write-missed-if-cached.md), and met 300 other backups' sockets there. That search is gone.
These are the hosts' processor seconds for each round, on a busy machine:

| Build | First rounds | Later rounds |
|---|---|---|
| 0.2.0 | 21 | |
| 0.4.0 | 68, 131 | 50, 52, 64 |
| 0.4.0, with each host in a process namespace of its own | 45 | 36 |
| Without the search | 46 | 28, 32 |
