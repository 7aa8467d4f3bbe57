# The window of 0.8.0

## The questions

[The last table](where-the-windows-time-goes.md#the-third-run) was made before this release's fixes, many of which add work to each commit. One machine can't give 40 nodes and 177 hosts cores and links of their own. So these need many machines:

1. Where does the window's time go now, with a disk being rebuilt and with a rack silent?
2. What do customers' restores wait for during the window?
3. After the changes that this leads to, are the window and those restores quicker, when old and new take turns on the same machines?

## Method

The fleet and its options are [those of the earlier runs](where-the-windows-time-goes.md#method): **a 24th of the target's fleet, with hosts of the real size,** against a 24th of its disks' speed. The full size needs 8,500 cores for the hosts alone, and 2,048 could be had at most.
It ran on 86 virtual machines with 442 cores: 40 nodes of two cores, and four hosts on each machine of eight. All traffic went through tunnels on those cores, which took up to one of a node's two. The builds had no link-time optimisation.

**The limit** is the larger of two floors. The nodes' disks write the window's 132 GB of shards at 4 GB a second, in 33 s. The largest hypervisor's two cores cut, hash, compress and encrypt its 15 GB in 39 s, by a timing of those steps alone on its machine.

## Before

This is commit `4c3fa348`. Each column is one run, in which 177 hosts made 668 backups of 216 GB of changes. No job failed, and **every backup then restored equal** from an empty cache, in the second column with the rack still frozen.

| | One disk being rebuilt | A rack frozen after 15 s |
|---|---|---|
| **The window, s** | **180** | **348** |
| Over the limit | 4.6 | 8.9 |
| Servers: half, 90% and the last had committed, s | 28; 38; 46 | **220; 226; 259** |
| Hypervisors: the same | 118; 162; 180 | 305; 348; 348 |
| Servers until 90%, in percent: computing; waiting for a core; for one busy thread | 18; 9; 6 | 8; 2; 9 |
| On disk; sending; waiting for replies | 1; 6; **60** | 0; 12; 69 |
| A server's mean waits, s: lookups; uploads; verifying; reading | 4.1; 15.1; 2.2; 3.8 | 34; 111; 57; 10 |
| Hypervisors until 90%, in percent: computing; waiting for a core; for one busy thread | **41; 20;** 6 | 18; 8; 6 |
| On disk; sending; waiting for replies | 0; 7; 27 | 0; 3; 66 |
| The largest hypervisor, with 75 guests: s; its processor's; its QEMUs'; stolen | 151; 175; 175; 2 | 348; 183; 187; 8 |
| The median node until 90%: its heads' share; cores; MB a second taken in | 0.67; 0.32; 48 | 0.22; 0.24; 15 |
| 45 customers' restores of accounts, s: the median; the slowest 1% | **13.8; 24** | 250; 302 |
| 10 restores of guests of 0.5 GB: the same | **25; 28** | 293; 306 |

**Why the last were last.** In the first column the last hypervisor had only 52 guests, but its machine lost 95 of its cores' 360 seconds to its own host. The five last servers were among the seven largest.
The largest hypervisor's job and QEMUs together took 23 processor seconds for each GB, which is 175 s of two cores. It ended sooner only because the QEMUs aren't confined to the job's cores.

**With the rack frozen, the cluster broke.** The leader changed every 3 to 8 s, at least 27 times, and in the first three minutes the fleet stored 8 GB. [Hosts flooded each new leader](bugs/silent-index-servers-depose-every-leader.md).
A profiler ran on three nodes in that window, the first leader among them, and will have added to their load.

### What a restore waited for

A probe restored 1,000 tiny files again and again from a machine of its own, with a transport that logged each call. It took 0.5 s in calm, 1 to 4 s while only hypervisors ran, and 28 s at the window's start. So the host's link and disk aren't the cause.

- It made about 100 calls in a row. It walked its path from the root three times, with two calls for each folder.
- The leader took 0.5 to 2.5 s for any answer. The young index had four ranges, so five nodes served all lookups, and the leader was one of them.
- Reads of a few hundred bytes took up to 3.6 s at some nodes. With one disk lost, each such read waited for the slowest of eight others.
