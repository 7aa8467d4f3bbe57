# Where the window's time goes

## The questions

One machine can hold the largest server or the largest hypervisor, but not both beside 40 nodes and a fleet that keeps their disks busy. So these need many machines:

1. With real counts of files, real changed bytes and modelled disks, how long is the window, what is its limit, and what do the last machines wait for?
2. What do a silent rack, and a disk's rebuild beside collection, add to it?
3. After the changes that the first table led to, do servers still wait for lookups, does a silent rack still double their part, and what binds then? One machine showed each gain by itself, but can't give 40 nodes and 177 hosts cores of their own.
4. With digests rebuilt side by side, does a silent rack still double the servers' part? Are customers' restores quick again, do hypervisors keep to 256 MiB, and how does 0.6.0 fare on the same machines? The convoy showed on one machine only with nodes slowed on purpose.

## Method

The full size needs 8,500 cores for hosts and 7 TB of disks for each window. The machines that could be had stop at 2,048 cores, with 24 GB of disk each. So `cairn-lab wide` ran **a 24th of the fleet, with hosts of the real size,** against a 24th of the disks' speed.

| | The run | The target |
|---|---|---|
| Servers | 167, with a mean of 2.5 million files. The largest has 3 times that | 4,000; 10 times |
| Their hour | 0.1% of the files are written, at a mean of 200 kB, and from the second window as many are deleted. Each gets an update of 197 MB, and replaces ten files a second meanwhile | The same |
| Hypervisors | 10, with 501 running guests of 38 GB that write a mean of 200 MB in lone blocks. The largest has 75 guests | 250 in a window; 200 guests |
| Nodes | 40 in five racks at 8+3, each with two cores and one modelled disk at half speed | 40, with twelve disks each |
| A window | 216 GB changed, and 130 GB sent | 4.5 TB changed in a usual hour |

The largest server and hypervisor didn't fit beside others, so they ran [by themselves](#the-largest-hosts). Four hosts shared each machine of eight cores, with their QEMUs and the tunnels that carry all traffic, 2 ms apart.
The machines are virtual, and some lost over half of their time to their own hosts. That is the column "stolen". Unchanged files are nearly all empty, and guests' disks nearly all holes, so spot checks read next to nothing.
The store was young, with 1,300 snapshots and 48 million index entries. Collection ran, and customers restored 45 tiny accounts and 10 guests in each window.

The options were `--files 2500000 --filled-files 0.002 --held-hours 1 --table-mib 32 --update-files 6000 --volumes --guests 50 --guest-mib 28800 --filled-guests 0.015 --written-mb 200 --same-places --guests-every 1`, and `--service` for the new code.
That was commit `63612b0e`, built without link-time optimisation. It lacks the pacing of collection and the verifying by download. **Each column is one run.** They ran one after another on the same machines.

**The limit** is the larger of two floors. The largest hypervisor reads 15 GB at 500 MB a second, which is 30 s, and more than its two cores need for cutting, hashing, compressing and encrypting. The disks write 130 GB at 4 GB a second, which is 33 s.

## The table

| | 0.6.0, one disk being rebuilt | New, the same | New, a rack frozen after 15 s |
|---|---|---|---|
| **The window, s** | **281** | **208** | **277** |
| Over the limit | 8.7 | 6.3 | 8.3 |
| Servers: half, 90% and the last had committed, s | 42; 89; 144 | 46; 59; 76 | 103; 111; 117 |
| Hypervisors: the same | 185; 255; 281 | 148; 196; 208 | 163; 234; 277 |
| The hypervisors' last spot check ended, s | 281 | 213 | 283 |
| The largest hypervisor: s; its processor's; its QEMUs' | 281; 316; 226 | 179; 227; 198 | 197; 195; 173 |
| Servers until 90%, in percent: computing | 55 | 15 | 12 |
| Waiting for a core; for one busy thread | 15; 5 | 10; 8 | 5; 9 |
| On disk; sending | 1; 2 | 3; 8 | 3; 3 |
| Waiting for replies | 22 | **56** | **68** |
| A server's mean waits, s: lookups; uploads; verifying; reading | | **21.8**; 13.8; 3.4; 6.9 | 23.9; 14.0; **49.2**; 12.7 |
| Hypervisors until 90%, in percent: computing | 40 | 43 | 36 |
| Waiting for a core; for one busy thread | 25; 7 | 26; 7 | 27; 8 |
| On disk; sending | 0; 5 | 0; 9 | 1; 7 |
| Waiting for replies, from nodes or QEMU | 22 | 15 | 20 |
| The median node until 90%: its heads' share; cores; MB a second taken in | 0.49; 0.21; 28 | 0.66; 0.33; 39 | 0.60; 0.33; 30 |
| Customers' restores of accounts; of guests: the median and the slowest, s | | 3.8, 9.7; 6.2, 11.7 | Not collected |
| Failed jobs | 0 | 0 | 0 |
| Compared afterwards | Stopped after two minutes, with no difference so far | All 668 equal | Stopped after four minutes, likewise |

A probe saved 3 MB again and again from a machine of its own. Its lookups took up to 0.05 s in the calm before the last window, and 0.2 to 0.5 s in its first 15 seconds. Its backup that met the rack's silence took 7 s.

## Why the last were last

- **Slow machines.** The last hypervisor of the second column had 32 guests, less than half of the largest's, but 248 of its cores' 415 seconds were stolen. So were 221 s of the last one's in the third. The largest lost 24 and 50 s, and the silent rack cost it a tenth.
- **Slow disks.** Three of the five last servers of the second column were on disk for 60% of their time, where all servers together were for 3%.
- **More work,** in 0.6.0: its five last servers were among the nine largest, and computed for three quarters of their time.

## What stood in the way then

1. **A hypervisor's processor.** It takes 13 to 15 s for a GB, and QEMU nearly as much again, where the floor is under 4. zstd is about two fifths of the job's profile, hashing 8%, copies 7% and the kernel 17%. At 2.4 s a guest, 200 guests would take 8 minutes on these machines.
2. **Lookups.** Servers no longer compute; they wait. A batch asks all 40 index servers and waits for the slowest, and a host with two cores has only 8 MiB of chunks in flight. At 0.3 s that is 28 MB a second.
   The probe had no uploads for its lookups to queue behind, so the delay is the nodes'. Whether it is their two shared cores, or deltas that come from busy disks, wasn't measured. A wider window, or going on without late answers while nothing is being found, are the things to try.
3. **Verifying the update while a rack is silent** costs each server 46 s more, and doubles the servers' part. The likely cause is that each host has the same missing shards rebuilt again. That wasn't traced. [It was later](waiting-for-nodes.md), as were the lookups.
4. **The disks** were two thirds busy while they took in 39% of their sequential rate. So they would bind at about 1.7 times their floor, with a rebuild and collection beside them.

The wrong guess was that a faster walk would shorten every server's hour. It halved the slowest ones'. The median stayed, since all now reach the cluster at once.

## The second run

The same fleet and options ran on 87 other machines, with commit `4aeb89c6`. It has [wider windows and one rebuild of digests](waiting-for-nodes.md), fewer syncs, and the guests' later changes. Each column is one run, and 0.6.0 didn't run on these machines.
The limit is 34 s. The waits are counted in another way than above, where lookups were blamed for other stages.

| | One disk being rebuilt | A rack frozen after 15 s |
|---|---|---|
| **The window, s** | **334** | **378** |
| Over the limit | 9.8 | 11.0 |
| Servers: half, 90% and the last had committed, s | 37; 50; **56** | 104; 106; **109** |
| Hypervisors: the same | 125; 187; 334 | 176; 342; 378 |
| The last hypervisor: its GB; its cores' stolen seconds | 10; 328 of 668 | 11; 432 of 757 |
| The largest hypervisor: s; its processor's; its QEMUs'; stolen | 187; 180; 214; 58 | 232; 191; 201; 117 |
| Servers until 90%, in percent: computing; waiting for a core; for one busy thread | 17; 9; 7 | 12; 6; 13 |
| On disk; sending; waiting for replies | 1; 9; 57 | 1; 5; 63 |
| A server's mean waits, s: lookups; uploads; verifying; reading | 3.3; **22.2**; 5.2; 5.1 | 1.8; 23.4; **63.9**; 11.7 |
| Hypervisors until 90%, in percent: computing; waiting for a core; for one busy thread | 41; 21; 7 | 31; 27; 11 |
| On disk; sending; waiting for replies | 0; 8; 23 | 0; 9; 22 |
| The median node until 90%: its heads' share; cores; MB a second taken in | 0.66; 0.39; 45 | 0.53; 0.35; 29 |
| Customers' restores of accounts; of guests: the median and the slowest, s | 23, 33; 25, 33 | Not collected |
| The highest peak of a server; of a hypervisor, among the five last, MiB | 229; **299** | 232; **279** |
| Failed jobs | 0 | 0 |
| Compared afterwards | All 668 equal | No |

- **The window got longer than in the first run.** Its last hypervisor lost half of its time to its machine's own host, and the next ended after 187 s. The largest took 12 processor seconds a GB where it had taken 15, and no less time. Its QEMUs now take more than the job.
- **Servers end within a minute, and wait for uploads.** The disks' heads are the likely limit. The wider windows probably also cost customers' restores, which took four to six times as long as before.
- **A silent rack still doubles the servers' part.** The guess that each host rebuilt the same shards was true on one machine, and mending it gained nothing here. Half of the servers ended within five seconds of the last, whatever their size, so they wait for one thing: a timer, or one host's claim on the update. That wasn't traced.
  The leader also evicted a silent writer after 112 s, and changed after 138 s.
- **Hypervisors passed 256 MiB,** since they borrowed memory beside their lanes. A job of several guests now borrows none. That wasn't measured again.
- Comparing the guests took 18 minutes, most of it in `qemu-img compare` on the slowest machine.

## The third run

The same fleet and options ran on 87 new machines, with commit `be2b7ea9`, which has [the changes for a silent rack](a-silent-rack.md). 0.6.0 then ran on the same machines. Each column is one run, and the limit is 33 to 35 s.

| | 0.6.0, one disk being rebuilt | New, the same | New, a rack frozen after 15 s |
|---|---|---|---|
| **The window, s** | **298** | **194** | **279** |
| Over the limit | 8.9 | 5.8 | 8.0 |
| Servers: half, 90% and the last had committed, s | 40; 95; **192** | 33; 48; **54** | 56; 66; **78** |
| Hypervisors: the same | 177; 296; 298 | 144; 180; 194 | 170; 227; 279 |
| The last server's stolen seconds; the last hypervisor's | 132; 216 | 52; 17 | 62; 184 |
| The largest hypervisor: s; its processor's; its QEMUs'; stolen | 296; 358; 290; 115 | 194; 210; 234; 17 | 227; 220; 252; 36 |
| The largest server: s; its processor's; stolen | 142; 242; 10 | 53; 32; 5 | 74; 52; 9 |
| Servers until 90%, in percent: computing; waiting for replies | 70; 6 | 18; 56 | 16; 59 |
| A server's mean waits, s: lookups; uploads; verifying | | 5.1; 17.9; 3.9 | 2.3; 24.7; **15.3** |
| Hypervisors until 90%, in percent: computing; waiting for a core; for replies | 44; 29; 13 | 38; 20; 28 | 33; 20; 31 |
| The median node until 90%: its heads' share; MB a second taken in | 0.47; 25 | 0.64; 43 | 0.68; 39 |
| Customers' restores of accounts; of guests: the median and the slowest, s | 1.1, 3.1; 4.0, 6.8 | **13, 28; 27, 31** | **14, 37; 36, 103** |
| The highest peak of a server; of a hypervisor, among the five last, MiB | 210; 177 | 227; 198 | 234; 199 |
| Failed jobs | 0 | 0 | 0 |
| Compared afterwards | No | All 668 equal | All 668 equal |

- **The convoy is gone, but a silent rack still costs 1.44 times,** both for the window and for the servers' part. The aim was 1.2. Verifying fell from 64 s to 15, on other machines and with all four changes together.
  With eight of 40 nodes away, the rest take 1.25 times the bytes each. That alone is more than the aim allows to servers that mostly wait for uploads.
  The window's last hypervisor lost a third of its time to its machine's host. The largest, which lost little, took 1.17 times as long.
- **The largest hypervisor's processors bind the window.** At 2.6 s a guest, the target's 200 would take 8.6 minutes on these machines. That is a projection, and no model was checked against a larger run.
- **0.6.0 had worse luck,** since more of its time was stolen. The processor seconds say more: the largest hypervisor's job takes two fifths less, and the largest server an eighth of what it did.
- **Customers' restores are far slower than 0.6.0's,** though accounts take half as long as in the second run. They begin with the window. The new servers all upload at once then, while 0.6.0's are still walking their files. That may be the cause, but it wasn't traced.
  The accounts were tiny and the guests had 0.5 GB, so these runs don't show whether 5 GB come back within a minute.
- Restoring and comparing all backups took six to nine minutes.

## The largest hosts

These ran side by side against twelve nodes, each on a machine of its own. The hypervisor had fewer guests than the target's 200, since their changes didn't fit.

| One run each | 0.6.0 | Commit `51c51da6` |
|---|---|---|
| **The server with 25 million files** in use, and 5 GB of changes: s; the floor is 10 | **1,382** | **46.6** |
| Its processor seconds; its peak in MiB | 1,907; 247 | 74; 158 |
| Percent computing; waiting for a core; on disk; for replies | 69; 12; 18; 0 | 79; 13; 0; 4 |
| The hypervisor: guests; changes in GB | 150; 30 | 100; 20 |
| Its seconds; its floor | 489; 60 | 419; 43 |
| Processor seconds a GB: the job's; QEMU's | 16.6; 16.1 | 18.7; 19.8 |
| Stolen seconds of its two cores | Not recorded; 36% in one look | 342 of 839 |

Both servers' snapshots compared equal. The comparisons of the guests were stopped after some tens, with no difference. Server and hypervisor changed machines between the runs.
**The new code shows no gain for this hypervisor.** Its machine lost two fifths of its time, so the run says little either way. In the fleet, the largest took 15 processor seconds a GB where 0.6.0 took 21.

The server's inodes didn't fit in memory, which is why 0.6.0 took longer than the 802 s of [an earlier run](largest-server.md). The new backup computes for four fifths of its time, at 15 s a GB of changes.

## On an idle machine

0.6.0 and commit `9b94ae28` ran on 32 cores of an EPYC that ran only these benchmarks, with QEMU 7.2. That commit still stored worn chunks again at two fifths, and let guests borrow memory.

`guests --guests N --filled 0.01 --windows 1 --sample FILE --compared 4` had 2 GB of `/usr` as its sample, and its images in memory. The runs with 32 guests alternated. Only four guests of each run were compared, and were equal.

| | 0.6.0, 32 guests | New, 32 guests | New, 200 guests, once |
|---|---|---|---|
| The last commit, s | 54.5; 59.1; 53.1 | 39.4; 41.5; 45.6 | **273.6**; the job ended at 282.4 |
| Processor seconds a GB: the job's | 15.2-16.4 | 9.7-11.6 | 10.5 |
| QEMU's | 12.1-12.6 | 11.2-12.8 | 12.2 |
| GB sent, with parity | 4.02 | 4.30 | 26.9 |
| Peak MiB | 141 | 133 | 136 |

The last ten of an idle guest's 100 backups took 0.11 to 0.14 s, where 0.6.0's took 0.13 to 0.18. The slowest took 0.25 and 0.27.

`hour --few-changes 1000` ran three times, with seven benchmarks side by side. **The runs were cut short before their restores, so none was compared.** 25 million files weren't made in the time that they had.

| Seconds | 0.6.0, 250,000 files | New, the same | New, 2.5 million on ext4 | On XFS |
|---|---|---|---|---|
| 1,000 changes | 3.7-3.9 | 0.42-0.53 | 0.86-1.46 | 0.67-1.70 |
| 0.1% changed, at rest | 4.0-4.2 | 0.25-0.31 | 2.2-3.5 | 1.3-1.7 |
| In use | 7.7-9.6 | 0.25-0.34 | 2.3-2.7 | 1.5-1.6 |
| At rest, without the service | 4.2-4.9 | 0.43-0.55 | 3.1-6.4 | 2.6-3.4 |

**A spinning host's night got worse, for no known reason** (`night --history 2 --nights cold,cold,cold`). Its head took 25.6, 28.3 and 21.3 s, where 0.6.0's took 21.1, 22.7 and 23.1. It made 1,092 to 2,024 seeks, against 475 to 816.

## What the benchmark taught about itself

- Comparing a guest through `serve-nbd` took over a minute, since each of its 50,000 extents costs a round trip. A restore and a local comparison still take most of a run's time.
- `cairn run` only supervises a child. The first sampler watched the parent, and saw nothing but waiting.
- Expected contents are a sum of hashes, which an edit updates. A manifest of 25 million files would have taken longer than the window.
