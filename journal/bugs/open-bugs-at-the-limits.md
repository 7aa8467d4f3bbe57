# Expected failures for the bugs that independent tests found in 0.7.0

The testers' scripts slept, raced and compared times. Their ports must pass on an overloaded machine, so each forces its trigger or counts something.

| Bug | What its test does instead |
|---|---|
| Ending a schedule ends a new one | A proxy holds up each of the command's requests in turn. The race had shown in 14 of 60 tries |
| A recovery mixes up reused numbers | It looks for one id on two hosts' packs. The loss needs equal lengths, and took 3 of 105 backups |
| A stalled cluster keeps a dump's locks | It looks whether the dump ended by itself, or by `dump_stall_timeout` |
| A push waits for a wrong status | It counts the repeats of one request |
| A search, and another job's records, take memory | It compares two sizes |
| A site is called borne | It leaves out the restore, which fails only after five minutes |
| Over 4,096 jobs, 131,072 expired snapshots, 1 GiB of replies, thousands of copies of a chunk | Rust tests of the ledger, its service and the index. The real programs take minutes and gigabytes |

These stay without a test.

| Bug | Why |
|---|---|
| A slow node of 0.5.0 | CI doesn't build that release |
| A large last commit, and many kept locks | Only the full size passes the bound of a message, which takes minutes and gigabytes |
| A recovery gives up on a starting node | It needs a lost answer. It showed in 4 of 7 runs on 0.7.0, and in none of 3 since, though that code is unchanged |
| Expiry beside a push | Nothing counts the walk. A tiny backup took the node 43 ms in place of 6 |
| Spot checks cost a snapshot | The script ends the backup once that has an unchanged file open. It first waited only eight days, and so often saw no check, since neighbouring inodes come due together. It now waits a whole cycle. The case of a later job has no test, since only a speed shows it |
| Lost packs' claim on room | It showed in one of 14 runs with other sizes |

Three reported bugs had gone by then: rot after a restore's trial no longer takes the last copy, a restore no longer compares the holes of a sparse file, and a merge keeps both sides' audit records.
