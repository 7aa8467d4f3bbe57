# A stampede on two cores seemed to upload everything again

Open in part. Found by an independent test of the fleet, by a model. 300 hosts saved the same 16 MiB, and sent 3.9 to 5.2 times the ideal,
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

**What is open.** The round is slower than it was, and one of five passed the script's limit of 2. A debug build's logs showed writes that were made again
because a starved node was silent. The likely cause of the time, which wasn't shown, is the [search of `/proc`](direct-write-missed-if-cached.md)
that each backup of a recent file now makes, and that here meets 300 other backups' sockets.

The search now passes over sockets and pipes after one `readlink`, where it made an `lstat` and read the descriptor's `fdinfo`. What that gains wasn't
measured: on a machine with a load of 100, 0.3.0 itself took 31 and 52 s, and a debug build didn't finish.
