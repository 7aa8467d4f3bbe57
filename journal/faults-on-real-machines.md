# The fault runner on real machines

`cairn-lab faults load` ran 24 hosts on two virtual machines against six nodes at 4+2, with a lease of 8 s, expiry, and
collection without grace. Faults came from outside, one every few seconds. A disk was emptied or rolled back only while
`cairn status` said `healthy`.

## The first run proved less than it seemed

About 50 faults and 17,441 commands gave no violation, but the checker's own count showed no fact checked for P3. The
probe was always killed before its first pack was durable. It now lives 1.5 to 4 s.

## The second found a loss of data

A probe was killed after the nodes had acknowledged pack 5859.0. Its chunks never reached the index, and the node's log
said `salvaged an unfinished backup writer=5859 packs=0`.

1. The writer waited for eviction. Each restart of a voter begins a term, and each new leader grants a fresh lease.
2. One node's disk was emptied. It rebuilt all that the ledger listed, and the cluster said `healthy`.
3. A second got an old disk, and a third an empty one, each after `healthy`.
4. Salvage found three shards of six, and rightly gave up.

Rule 19 repairs "a node's shards", and we had read that as those of committed objects. Had the writer been alive, it would
have committed a snapshot over an unreadable pack. 10,000 simulation seeds had passed, because the simulator waited for
writers to settle between two such faults: it had the same blind spot as the code. `repair-and-salvage.md` has the fix.

## The third, with the fix

It began with the same three schedules of faults as the second, and broke no promise.

| Fault | Times |
|---|---|
| Power lost by one node; by all six | 38; 9 |
| A node paused | 46 |
| Partitions, one-way; two-way | 25; 5 |
| An empty disk; an old disk | 25; 15 |
| A node killed | 21 |
| A clock moved, by hours to weeks | 22 |
| A full disk | 10 |
| A slow disk with packet loss | 6 |
| A voter destroyed, and replaced by a new machine | 1 |
| In all | 223 |

Of 76,344 commands, 16 failed, and said so. The 15 that we read were "can't reach the cluster", from the machine that was
cut off for 10 s at a time. Facts checked: 19,305 for P1, 524 for P3, 445 for P4, 36,866 for P5, 76,319 for P6, and one
`check --read-data` for P2. 45 collections retired 18,933 packs, and the cluster became healthy by itself.

Collection makes slow progress in such weather, since any node's fault restarts a round: one took 58 s on a store of 80 MB.
