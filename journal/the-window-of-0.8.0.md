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

## What changed

| Change | What it gained by itself |
|---|---|
| [One fetch of the map at a time, and a range's servers in different racks](bugs/silent-index-servers-depose-every-leader.md) | In the simulation, 200 waiting lookups fetch the map at most twice as often as one. On many machines it ran only with the next rows |
| The index is split until nearly every node has a range | Old code on such an index restored the median account in 3.4 and 3.7 s, where it had taken 13.8. Those were other machines |
| [Fewer waits in a row in a backup](waits-in-a-row.md) | That entry has each gain, in simulated time |
| [A restore's round trips and loans](restores-in-the-window.md) | That entry has each gain, on one machine |
| [Three guests at a time](three-lanes.md) | A seventh of the median hypervisor's time, below. It was [taken out again](bugs/speed-work-passed-its-limits.md) |

Slowing Raft's clock after elections was considered, and not built, since the flood had a cause that could be removed. [Saturated links](overload.md) still depose leaders.

## After

The same fleet ran on 86 other machines. Builds took turns on one store, and all nodes restarted between windows. The first build had split the index into 32 ranges, so the old code had that gain too.
The limit is 33 s. No job failed, and **every backup of these five windows restored equal.** The fleet's first window had a rack frozen after 15 s, and in the others one disk was being rebuilt.

| In the order of running | `93eb9033`, the rack | Old | `348ce57b` | Old | **`d77e132b`, the final code** |
|---|---|---|---|---|---|
| Guests at a time | 3 | 2 | 3 | 2 | 2 |
| **The window, s** | **157** | 196 | 192 | 240 | **222** |
| Over the limit | 4.7 | 5.9 | 5.8 | 7.2 | 6.7 |
| Servers: half, 90% and the last, s | 24; 40; 47 | 31; 49; 55 | 29; 49; 53 | 37; 51; 59 | 29; 47; 54 |
| Hypervisors: the same | 94; 150; 157 | 130; 180; 196 | 105; 139; 192 | 132; 175; 240 | 122; 178; 222 |
| Servers until 90%, in percent: computing; waiting for a core; for one busy thread | 19; 10; 4 | 23; 10; 8 | 22; 9; 5 | 22; 8; 10 | 24; 9; 6 |
| On disk; sending; waiting for replies | 0; 6; 61 | 2; 8; 49 | 3; 4; 56 | 1; 7; 52 | 3; 4; 54 |
| A server's mean waits, s: lookups; uploads; verifying | 1.5; 17; 0.5 | 1.2; 19; 4.6 | 1.3; 18; 3.0 | 1.1; 19; 9.2 | 2.3; 17; 1.4 |
| Hypervisors until 90%, in percent: computing; waiting for a core; for one busy thread | 48; 22; 4 | 38; 18; 6 | 44; 21; 4 | 37; 19; 7 | 38; 20; 5 |
| On disk; sending; waiting for replies | 0; 6; 21 | 0; 7; 31 | 0; 6; 26 | 0; 7; 31 | 0; 7; 29 |
| The largest hypervisor: s; its processor's; its QEMUs'; stolen | 150; 193; 201; 20 | 196; 198; 189; 18 | 192; 220; 220; 70 | 240; 220; 227; 77 | 222; 211; 224; 75 |
| The highest peak of the five last hypervisors, MiB | **263** | 195 | **259** | 205 | 203 |
| The median node's heads until 90% | 0.76 | 0.73 | 0.85 | 0.75 | 0.87 |
| Restores of accounts, s: the median; the slowest 1% | 2.7; 3.6 | 3.4; 28 | 2.8; 7.0 | 3.7; 28 | **1.4; 6.4** |
| Restores of guests: the same | 4.8; 5.9 | 39; 59 | 14; 30 | 42; 60 | **13; 29** |

The guests that were restored had 0.5 GB of their first backups in the first column, and 0.7 GB with scattered changes in the others. So only the first column compares with 0.6.0's 4.0 and 6.8 s. Its accounts took 1.1 and 3.1 s.

**These are fewer runs than the three of each that the method asks for,** since a window with its comparison took 9 to 13 minutes. The final code ran once, and not with a frozen rack.

- **A silent rack no longer breaks the cluster.** The first election came after 137 s, which fits the moving of a silent voter's seat. No plain first window ran on these machines, so the ratio to one isn't known. Against the 180 s of the other machines it is under 1.2.
- **Restores are three times as quick,** and the slowest account four times. They aren't yet as quick as 0.6.0's, whose backups left the nodes half idle.
- **The window itself gained nothing that these runs can show.** Its last host was the largest hypervisor in the four later windows, and that one's time followed what its machine lost to its own host.

## What stands in the way

The window takes 5 to 7 times its limit, where the aim is twice.

1. **The largest hypervisor's processors.** Its job takes 12 to 15 processor seconds for a GB, against a floor of about 4, so its two cores need at least 88 to 110 s, which is three times the limit. Its QEMUs take as much again.
   Two fifths of the job is compressing and expanding again as a check. [Letting QEMU gather the lone blocks](three-lanes.md#not-built-letting-qemu-gather-the-blocks) is the largest gain that is known. At 2.0 to 3.0 s a guest, 200 guests are projected at 7 to 10 minutes on these machines.
2. **A guest waits for its own lookups and uploads,** for 29% of a hypervisor's time. A third lane hid a part of that, but not within 256 MiB. Lanes that share one window of memory could.
3. **The nodes' heads** are 87% busy while the servers upload, and take in 47% of their sequential rate. A rebuild and collection run beside them. So the servers' 54 s can't fall much without fewer seeks.
4. **Uneven machines.** Up to a quarter of the last hypervisor's time was stolen, and a host's work can't move to another.

The target's guard on restores, of 5 GB in a minute and 40 GB in five, wasn't run. At the 54 MB a second of the median guest here, 40 GB would take 12 minutes if the whole restore met the window's peak.
