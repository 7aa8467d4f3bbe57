# A restore from one node used one connection

This change was [set aside](speed-work-set-aside.md) for 0.6.0, and has been taken back. The figures are from before. Under a load of 115,
with no core idle, it made no difference: a GB on four cores took 3.5 s and 4.2 processor seconds, against 3.5 and 4.1 without it, and 2.9 and 5.1 for rustic.

A restore or dump of a large file from one node kept only two of four cores busy, and was slower than rustic's. A trace of `recvfrom` showed 96% of the bytes on one connection.

A second connection opened at six calls under way, or at 8 MiB *sent*. A reader has 36 MiB under way, which is four packs if one node holds them whole. So one task received,
decrypted and faulted in everything, and one on the node sent it. Now a call also counts for the length of its method's last large reply. A slow link still gets one connection.

These are seconds for a GB of random bytes, with four cores for the client and all data in memory (`data-paths --parts random --mebibytes 768`). They are three runs each, in turns,
of builds without link-time optimisation, on a busy machine.

| | Before | After | rustic | `dd`; `cat` |
|---|---|---|---|---|
| Restore | 1.26 (1.22-1.29) | 0.99 (0.80-1.19) | 1.19 (0.94-1.24) | 0.57 |
| Dump | 1.33 (1.26-1.39) | 0.97 (0.87-1.01) | 0.93 (0.81-0.95) | 0.58 |
| The restore's peak, MiB | 170 | 189 | 926 | |

In a quieter minute, two restores each took 1.00 before and 0.70-0.76 after. The processor time is the same. The goal of twice the peer's speed is missed.
A restore of 100,000 small files from one cold disk peaked at 227, 233 and 246 MiB, against 211 and 229 in an earlier series without the change.

## What didn't help

The client takes 200,000 page faults for a GB, which is a fifth of its processor time. Each option had two or three runs.

| Option | Result |
|---|---|
| 20, 36 or 64 MiB of spare frames, for 10 | 177,000 to 208,000 faults, and no clear gain in time. We guess that the reads differ too much in length to reuse a buffer |
| The allocator keeps 16 MiB, for 4 | A third fewer faults and under a tenth less time, for up to 20 MiB |
| For a first backup, six uploads at once, or a second thread for its connections | No gain beyond the spread |

A first backup has no such single cause. No thread has over 16% of its processor time. Copies take 19%, BLAKE3 11%, signatures 10%, and cutting and zstd 7% each.
