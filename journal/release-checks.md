# The checks before each release

`docs/promises.md` has the last run. This file has the earlier ones, and the faults that the audit was seen to catch.

## 0.7.0

A model that wrote none of the product compared the manual with the audit's load. The load drew no journal of changes, database or order, stopped no node in order, and met new seats only by chance.
No load wrote the 8 MiB of log after which a voter stores its packed tables. A full load now has an actor for each of those features and two more faults, and nodes that act large store their state after 128 KiB.

The parts then ran on commits from `58cc231e` to `773ef625`, each on one or two cores of a machine with ten to twenty times as many runnable threads as cores.

| Part | Load, minutes | Wall, minutes | Processor, minutes | Most disk, GB | Result |
|---|---|---|---|---|---|
| Power cuts and network faults | 4 | 15 | 25 | 6.2 | 928 backups and 1,513 exact restores. `order take` exited 1 without a message for a cancelled order |
| A split index on 12 nodes | 3 | 13 | 18 | 2.8 | Nothing broke, but three claims were never tested |
| The upgrade from 0.6.0 | 3 | Stopped after 18, for lack of disk | | 8.3 | No command failed during the upgrade. Afterwards the first push to the mirror took over 400 s, which counts as hung. We didn't find out whether it was only starved |
| A split index on 51 nodes | 2 | Stopped after 12 | | | No command failed under the faults. Later a collection made no headway, as nodes fell silent while a build took the audit's cores |
| Two sites | 2 | Stopped after 8 | | | Four faults were borne. In the fifth, beside the same build, the ledger kept losing its leader and eight commands failed. No answer was wrong |

The check itself had these faults:

| Fault | Change |
|---|---|
| Each load drew its faults alone, so short loads were likely to miss some kind | The kinds are dealt out among four loads, and each goes on until it has met its share |
| A starved load ended before its guests had used a bitmap, or the keeper had discarded a snapshot in time | Those actors play at least twelve rounds, and the keeper tries once more after the faults |
| The load over two sites waited for each loss to be `borne`. A starved host that missed a site for three seconds counts against that until its next backup, and some hosts make no more | It demands `borne` before the load, and later goes on if the cluster is healthy and only backups are said to stop. A backup must still end during each fault |
| It [crashed](bugs/audit-crashes-as-it-detaches-a-thread.md) among 51 nodes | It joins its threads |

The outside checker of 0.4.0 got actors for the journal on ext4 and XFS, for orders and for both databases. It found one more bug: a node that was stopped in order during a collection could panic as it ended.
Its loads of disks, seats, five nodes, stops, the index, the network and the upgrade held. Those of sites, of losses beyond the code and of recoveries failed through faults of the checker, which were mended.

### On the last code

The parts ran on `9a69e3e3`, five at a time beside a cold build on 32 cores, in 21 minutes and 235 of processor time. The loads took four minutes each, and met 170 faults of nodes and the network.

| Part | Confirmed backups, all restored | Exact restores | Result |
|---|---|---|---|
| Power cuts and network faults | 964 | 1,488 | Passed |
| A split index on 12 nodes | 1,085 | 1,667 | Passed |
| The upgrade from 0.6.0 | 2,099 | 3,554 | Passed |
| The default settle time | 2,193 | 5,170 | Passed |
| 51 nodes | 367 | 542 | **Failed** |
| Two sites | 661 | 1,175 | **Failed** |

All 20 drills passed, and the planted loss was noticed. Neither failed part was run again.

- **Among 51 nodes,** about 20 stopped answering new connections for four minutes, and then recovered. The leader stayed, and backups succeeded, but 29 calls of `status` said that there was no leader.
  The likely cause is the audit's relay, which looks at all of its 10,000 threads under one lock for each new connection. That isn't proved. The message is the product's fault either way.
- **Over two sites,** the writer of one stream was closed, and its backup failed with a message. During the cut of one site, a backup and its restore took 75 s, where the other faults cost 2 to 13. Neither was traced.

Of 5,000 new seeds on `58cc231e`, two failed. One found a shard that hid another, and one a false report of a full store. After their fixes, seeds 0 to 3,999 passed on `17b1407d`. A seed takes about five processor seconds on a full machine, so 20,000 take an hour of 32 cores.

The small scripts that show the faults of earlier releases found two regressions: a backup's memory with large extended attributes, and a needless exit 3 after a recovery. Both are fixed.

## 0.6.0

The parts ran one by one, on a busy machine, on commit `78328007`: five loads of four minutes, and seven minutes at the default settle time. They confirmed 9,489 backups and lost none, and 16,051 restores were exact,
beside 84 collections and 177 faults of all 33 kinds. All 20 drills passed. Of about 10,000 seeds on `5bdb4718`, [one failed](bugs/salvage-waits-in-a-full-store.md), with a stall and no loss. The whole check didn't pass.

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
