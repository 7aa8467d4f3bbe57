# The waits that lay in a row in a busy window

## The problem

[On many machines](where-the-windows-time-goes.md), servers waited for replies for 56 to 60% of their time, and a frozen rack made their part 1.44 times as long.
A probe in a later run showed that the four servers of the young index took 0.5 to 1 s for any request, while other nodes took 2 to 10 ms. Three groups in four have one of those nodes, so uploads waited for them too.

The bug fixes since `db60844b` added no request to a small backup. `cairn-lab small-backups --nodes 40 --code 8+3` counted 23.3 puts, 2.2 commands, 2 questions about doubts and 25 to 29 acknowledgements, before and after. Its six round trips remain.

## Method

The simulator ran 40 nodes in five racks at 8+3, and ten hosts with a mean of 100 MiB of their own and an update of 190 MiB. They used the real session, at the pace of two cores.
The rest of a fleet was stood in for by delays, which a temporary patch added: 0.2 to 1.4 s for a shard, and up to 0.7 or 2.5 s for a read of a pack. The transport bore 7.5 s of silence, as it does once frames trickle.
**All times are simulated, and none was confirmed on many machines.** Each cell has three seeds, and is the mean time of a backup unless it says otherwise. No backup of these runs was restored.

With real processes, `cairn-lab hours --nodes 12 --code 8+3 --servers 10 --changed 0.15 --update-files 1000 --hypervisors 0` ran once on five busy cores, and all 45 backups restored equal.
The hosts' processors bound it, so its times say nothing.

Real bytes on spinning disks were tried first. They took 22 GB of memory, and the nodes' write journals absorbed most of so small a window.

## What each change gains

| Change | Where it shows | Before, s | After |
|---|---|---|---|
| A request leaves a node as soon as it is marked down | A rack freezes after 7 s. Without the fault it is 9.4, 11.8, 10.3 | 18.1, 19.8, 17.8 | 12.9, 13.7, 12.9 |
| Lookups are joined while they queue | One index server takes 5 ms a request, which is 0.3 ms at the fleet's size. The update is 60 MiB | 10.9, 11.7, 11.1 | 6.9, 7.2, 7.3 |
| | Its requests, for the first seed | 3,140 | 972 |
| Claims are polled while the last poll's copies are verified | Reads take up to 2.5 s | 14.1, 14.4, 15.1 | 12.3, 12.7, 11.9 |
| | Up to 0.7 s | 9.4, 11.8, 10.2 | 9.8, 11.0, 10.1 |
| The last packs go out beside the full ones | No update; the first host to end | 3.7, 4.5, 5.1 | 2.6, 3.2, 4.1 |
| | The mean | 7.3, 8.0, 7.9 | 6.9, 7.7, 7.7 |
| A large backup has more packs in flight | 14 hosts behind full links of the nodes; the one that is four times as large | 30.1, 28.9, 29.3 | 28.6, 27.0, 26.0 |
| | The mean | 17.4, 16.5, 16.6 | 17.5, 16.6, 17.1 |
| | With links nearly twice as fast: the large one; the mean | 19.1; 11.8 | 17.9; 12.6 |

**A silent node.** The leader marks it down after 1.3 to 5 s, but requests heeded only the verdict that a node is slow. An upload waited for the transport, or for eight times what the other shards had taken, which is 17 s on busy disks.
A lookup waited 6 s. The price is that a sound node that is marked down by mistake has its packs sent again. A writer also no longer asks for groups when it begins or ceases to shun a node that is down, which saves two commits each time.

**Joining.** [It had been rejected](waiting-for-nodes.md#what-stands-in-the-way), since a joined batch waits for more servers. So the spacing follows only the time beyond the quickest lookup so far. A far host with idle servers joins nothing.
A lookup that takes 0.5 s is also repeated at the second server, twice, so a saturated server spread its load to that one.

**A large backup's share.** Hosts share busy disks by their packs in flight, so each got the same, and the largest did most of its work after the others had ended. Its parent's upload stands for its size: a pack for each 160 MiB, within the spare memory.
Those runs scaled the sizes by three for this purpose. A fleet whose backups are all large now queues for up to 4 s where it queued for 2, and so does the backup that follows a first one.

## What gained nothing

The last two are in the commit "Try a digest beside its rebuild, and small packs in less of the window".

| Guess | Finding |
|---|---|
| The nodes that are left get uneven shares while a rack is down | At 8+3 in five racks, the fullest gets 1.02 times the mean. At 4+2 on 48 nodes, one node's absence gives another 1.47 times. That wasn't changed |
| A digest that is late should go on beside its rebuild, and not be dropped for it | Two seeds of three were the same to the tenth, since hardly any digest was hedged |
| A small pack should take only its own size of the window | 10.1, 11.2, 10.3 against 9.4, 11.8, 10.2 |

## What stands in the way

- A frozen rack still costs about 3 s once, until the leader has missed it and the packs in flight are sent again. Then the nodes that are left take 1.25 times the bytes, which no host can change.
- Content stays in memory while its copy is verified, so an update of 190 MiB takes three rounds of the slowest read. Dropping it would need a second read, and a backup drops what it has read from the page cache.
- Guests' lone blocks are looked up, though they are hardly ever found. Leaving that out would cost an interrupted backup its uploads.
