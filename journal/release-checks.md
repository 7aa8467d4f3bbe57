# The checks before each release

`docs/promises.md` has the last run. This file has the earlier ones, and the faults that the audit was seen to catch.

## 0.5.0

The first run of `cairn-audit release` was on commit `c781f0e9`, with loads of four minutes, one after another on eight shared cores. It took 37 minutes, and 119 of processor time.

| Part | Minutes | Most disk, GB | Result |
|---|---|---|---|
| The upgrade from 0.4.0 | 10 | 8.5 | **Failed.** One dump of 49 [gave up too early](bugs/stream-gives-up-after-one-lease.md). No data was lost |
| Power cuts and network faults | 8 | 9.0 | Passed |
| A split index on 12 nodes | 6 | 6.4 | Passed |
| A split index on 51 nodes | 6 | 3.6 | Passed |
| The 20 drills, and the planted loss | 7 | | Passed, and noticed |

In all, 8,583 backups were confirmed and none was lost, and 20,659 restores were exact, beside 94 collections and 119 faults of 30 kinds.

A model that wrote none of the product then compared the documents' promises with the audit's claims. These had no check under faults, and each got a claim.
Each claim was seen to break with a script in the place of `cairn`. That shows that the audit notices the outcome; no bug was planted inside the product.

| New claim | What the script did |
|---|---|
| A disk with an I/O thread restores, and so does a guest that moves between members. `serve-nbd` and `vm restore` give the saved disk | It cleared QEMU's bitmaps before each backup |
| A killed erasure is all or nothing, and a finished one leaves exactly the other files, also after a fill | It erased only one of the customer's files |
| A backup that was confirmed during a killed fill restores | It left a file out |
| During a fill, a snapshot restores exactly or is refused | It reported success for a refused restore |
| A host's new key opens its earlier and later snapshots | It removed a restored file |
| A revoked member and a replaced key are refused | It skipped the revocation and the rotation |

The check itself had these faults:

| Fault | Change |
|---|---|
| It had no part for two sites | It has one, with every feature. In its first run the hosts started again every 20 s, so no database was patched for long enough, and the run failed as untested. They now run unbroken |
| A fault takes about 17 s, so a short load could pass without meeting most of the 33 kinds | The check fails unless some part met each kind. The eight kinds that only one part can meet come early in it |
| A push was blamed for lacking a snapshot that was listed before and after it. That snapshot had been forgotten, and was undeleted 0.2 s before the push ended | A snapshot that is undeleted between the two listings does not count as listed throughout |
| One slow restore could leave "unneeded content leaves the index" untested for a whole cycle of the keeper, which takes minutes | The keeper tries again |

With those changes the part for two sites passed. So did the upgrade, run once more with the same seed after the fix: 3,511 backups and 9,095 restores.

## Earlier releases

**0.4.0** was checked with another outside checker, written by models that didn't write the product, on the release build of the commit "Make packs of the usual size on two cores again". The one later
change to the product undoes a rewrite of how a job's commands are checked. Eight runs under load took 39 minutes in all, on one machine, with six or seven nodes at 4+2 and format levels 3 and 4.

| | |
|---|---|
| Backups | 6,978 confirmed, none lost |
| Restores | 8,820 compared, and 600 from a mirror in a folder, all exact |
| Collections and pushes | 140 and 158 |
| Faults | 110 of 26 kinds: kills, freezes, cuts, old, empty, full and rotten disks, bad sectors, failed syncs, nodes' wrong clocks, lost ledgers, a change of the code, and one upgrade from 0.3.0 |
| Result | P1 to P8 held. In 6 of 643 reads a mount had lost its pin, which is a known issue |
| A planted loss, of four nodes' disks of six | Broke P1, P2, P4, P5 and P7 |

Run again after that change, without the upgrade, clocks and failed syncs, it again found no wrong bytes and no loss. Besides the pin, it showed a hold missing after two ledgers were merged, which is a known issue too.

P3 had only 13 checks, and P7 was judged only for `healthy` and `bears`. It didn't try S3, a fill, the file of jobs, a rewound host, joins and drains, or scale.

**0.3.0** broke no claim of `cairn-audit`, at the commit "Say in the changelog that an earlier release's forget is refused". The load ran for eight minutes on 13 virtual
machines: ten for nodes at 4+2, in three racks with three disks each, and three for 20 hosts. Each node's machine was held to 600 operations and 60 MiB a second.

| | |
|---|---|
| Backups | 2,637 saved, of which at least 157 had patches, 15 carried on after a stop and 25 had been rewound. 304 killed. 113 failed, all saying that they were interrupted or had gone back in time |
| Restores | 5,503, all exact |
| Collections | 22, which retired 4,900 packs |
| Power cuts, which drop all that wasn't synced | 8 of all nodes at once, 2 of a rack, and 1 of the machines with most hosts. Five of the eight came within ten seconds of a join, a drain or the loss of a disk |
| Members | One node joined, and one was drained |
| Network | 2 partitions, one of them one-way. A slow link that lost, reordered and doubled packets |
| Stalls | One node was frozen, and another's disks nearly stopped |
| Disks | Under serving nodes, 1 died and 2 were swapped for empty ones. One node was full. Rot twice |
| Clocks | A rack's jumped by two days, and ten hosts' by eight hours, forwards and back |

On one machine the same build passed all sixteen drills, with the upgrade from 0.2.0.

## Planted faults that the audit caught

| Fault | What caught it |
|---|---|
| `--plant-loss`: five of eight nodes lose their shards | P1, P4, P6, collection |
| An index server calls retired packs present, or retirement ignores the pins of running backups | P1, P4, P5, P6 |
| Salvage adopts nothing | P3 |
| Consolidation drops an entry | P1, P2, P4, P6 |
| A patch lists its bases in the wrong order | P1 |
| A renamed file is taken for another of its size and time | P1, P4 |
| Expiry counts incomplete snapshots as good | P7 |
| Private files are shared | Hosts |
| `status` claims one disk and one node too many | The first drill |
| A backup that carries on ignores a file's ctime | P1 |
| A stand-in for `cairn` ignores the grace period, a lock, a hold or a revocation, or loses a pack of the mirror | The drill of each |
| Release 0.2.0, as it is | P1 for the rewound host, and the drill of deleted volumes |
| Release 0.1.0, as it is | The drills of the lost rack, the dead machines and the recovery |

The faults of the index, retirement, salvage and consolidation were planted in an earlier product and audit.
[The independent check](independent-check.md) has the real faults that the audit found, and one that it missed.
