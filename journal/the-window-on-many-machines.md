# The hourly window on many machines

## The questions

One machine has run the target's counts only one at a time: 17,000 waiting backups that carry no data, two million snapshots on six nodes, or an index of 32 million entries.
It can't hold 4,250 client processes beside 40 nodes, or an index of billions of entries. So these need many machines:

1. How long do 16,500 real backups take when 4,250 machines begin at once, against 40 nodes with 1.6 million snapshots and billions of index entries, beside expiry and collection? What binds: the leader, the queue, the slicer or the index's servers?
2. How much longer is that if the leader or a rack is lost at the peak, and does every confirmed backup still restore?
3. Do runs with fewer bytes predict one with four times as many?

The smallest cluster that answers them has 40 nodes of 4 cores, and enough memory elsewhere for 4,500 clients at once, which is 40 machines of 8 cores.

## Method

The nodes lay in five racks, at 8+3, each with one virtual SSD. All traffic went through tunnels on the machines' own cores, 2 ms apart, and the machines' processors differ by up to a factor of two.
The ledger began with 1.62 million snapshots of one empty folder, each with a tiny pack, and the index with 3 billion entries that have no data behind them. The builds were optimised, without link-time optimisation.

`wide part` had `--servers 4000 --files 300 --table-mib 2 --change-hours 1 --hypervisors 250 --guests 50 --guest-mib 4 --written 0.05 --guests-every 1`. So a window has the target's 16,495 backups, but sends only 4.7 GB, where the target's sends 6.9 TB.
The first backups send 95 GB. 106 hosts share each machine. In each later window 40 accounts and 40 guests are restored. Afterwards every backup is restored from an empty cache and compared, with the lost nodes still away.

## Three runs

Each cell is one window: seconds until the last backup had ended, and until 99% had. No command failed in any of them, and every restore was equal.

| Window | First run | Second | Third |
|---|---|---|---|
| First backups | 117; 110 | Given up after 105 s and seven elections | 89; 78 |
| A plain hour | 70; 63 | | 71; 62 |
| A fleet-wide update | 67; 63 | | 79; 71 |
| The same, and the leader is killed after 5 s | | | 130; 118 |
| The same, and a rack is cut off | 121; 105, after 27 s | | 239; 218, after 4 s |
| The same, just after that rack has returned | Given up after 145 s | | |
| Half of the fleet backs up while the other half restores 53 GB, with a node down | | | 150; 135. The restores took 200 s |
| Elections in the first three windows | 13 | | 0 |

The first and third runs don't compare directly. In the first, `cairn forget` took 240 s to list the snapshots, so no collection ran until the fourth window, and the rack went when the servers were done.
In the third, the cluster expired 54,000 snapshots by its own schedule in about 25 s, and collected from then on.

## What deposed the leader

The changes weren't run one by one. The second run had the first four, and the third run the next two as well.

| Cause | How it showed | Change |
|---|---|---|
| A view of the ledger was encoded, decoded and dropped on threads that serve requests | 40 readers caused 120 elections in five minutes. One view of collection's caused one. A busy thread can stop all sockets, since idle threads don't watch them | Such work hands its thread's tasks to another, and views take turns. With 16 readers at once there was no election |
| While some group was in doubt, each backup's question made a pass over all packs | 41% of the voters' samples, and a minute of elections after the rack's return | The leader keeps the writers of each group, and follows only what changes |
| Each such question also judged every group, and each check of parity cloned the map | 14% of the leader's samples, and up to 10% of a node's | The verdict is kept until a node's condition changes, and the map is shared |
| 4,250 handshakes at once, presumably | Three or four elections, 6 to 16 s into each window | Raft's clock runs up to four times slower in a large fleet. The killed leader was still replaced in 2 s |
| Slow index servers sent backups to search the segments, and each search fetched a whole view | The second run's leader did little else, and grew to 7 GB. That searches were the callers is inferred from the code | A search takes its lists from the node's own replica |
| A lookup went through the waiting deltas of every range, not only of its own | 53% of one server's samples | The range is tested first |
| With a node down, each request of a restore judged every group | 16-20% of a node's samples in the mass restore | The verdict is kept for each map. This came after the third run |

## What binds now

- **The largest hypervisor.** It saves 196 guests, two at a time, and each takes 0.9 s in a crowd. The servers are done after 12 to 19 s. Up to half a second of each backup is the wait for most nodes to acknowledge its commit (rule 43), which is next to be cut.
- **The leader's four cores,** of which it used 2.6 to 2.9 at the peak. Its profile is flat. With a rack away it was deposed three times. Twice it resigned because one overloaded node seemed to reach only other voters: with eight nodes silent anyway, that check is always armed.
- **Collection.** Its first round had not ended after 19 minutes and seven elections, though it went on from its bookmarks. Its marks took 9.3 GB on one node. All 3 billion entries name one pack, which [explains the size](#would-the-round-of-collection-have-ended).
- **Listings from outside.** Beside the mass restore, `status` took 0.8-1.3 s, `host list` 2.0-2.3 and `job list` 3.1-3.8. Enrolling one more host takes 30 ms.
- A voter that was killed didn't serve within 39 s of its restart.

The third question is open. These windows are bound by counts, and the machines' disks couldn't hold one that is bound by bytes.

## Followed up on one machine

The [wait for acknowledgements](most-of-the-members.md#between-33-and-63-members) and the [resignations](bugs/large-store-deposes-its-leader.md) have since been mended. The rest was measured with `cairn-lab catalog --nodes 1`, and nothing was changed.

- **Listings.** Among 2 million snapshots, `status` took 0.32-0.34 s, `host list` 0.26-0.27 and `job list` 0.42-0.47, in three runs, and no commit beside them took 5 ms. Nearly all of that is the leader's processor time, so they slow down when its cores are busy.
- **A voter's restart** took 20 s with 2 million snapshots and an empty log. With a million, 72% of it was one thread decoding the saved state, and 11% rebuilding the summaries. A voter that has served must also replay its log,
  which may grow as large as the state. That part wasn't timed. Saving the state sooner would bound it, while decoding on several threads needs another format.
- **A fleet-wide `forget --dry-run`** took 19 s among a million snapshots, 16 of them in the client, which fetches and decodes every record. That doesn't explain the 240 s above. The cluster's own schedule reads its replica, and needs no list.

## A fourth run

Two changes followed: the leader no longer resigns for one overloaded node, and it asks a bare majority to acknowledge each commit in place of waiting for their reports.
The overload that they answer needs thousands of clients. So the question is whether, on the same machines, the leader now stays while a rack is away, and whether the extra calls shorten the window or swamp the leader.

At commit `edcc0e4d`, the first backups took 118 s, the update 102 s, and the update with a rack cut off 237 s. Every backup restored equal. The same node led before and after the rack's window, and the 39 logs that were fetched show no election in it.
Yet that window was no shorter, and the others were longer than in the third run: the median guest took 1.06 s. The machines were new ones, so this doesn't show that asking costs time, but it shows no gain.

## Would the round of collection have ended?

Once the leader stayed, yes. That follows from the code and from one small node, and the large run wasn't repeated.

The filler's entries all name one pack, and no snapshot needs them. So that pack looks almost dead, and is a victim. A plan keeps 56 bytes for each unmarked entry of a victim, in case the second mark reaches it.
The round thus met the worst case, a store in which every chunk has just died. One node with the same filler gave these figures, once each, on a busy machine:

| Entries | Choosing alone (`--dry-run`) | The whole round | Working files |
|---|---|---|---|
| 4 million | 0.7 s | 2.0 s | 193 MiB |
| 16 million | 2.1 s | 5.2 s | 833 MiB |
| 32 million | 3.7 s | 11.5 s | 1,697 MiB |

Each round ended, and retired that pack. Time and space are linear. Each of the 40 nodes had 75 million entries, which is 4.2 GB. A bookmark is a second copy, so that accounts for most of the 9.3 GB.

At this rate the work is half a minute for each node. Beside backups a worker works a tenth of the time, and in one lane. Each election also made every worker load its gigabytes, and save them again after its first slice of work.
Those two are the likely causes of the 19 minutes, but their shares weren't measured. A round never goes back behind its bookmark, and in calm it works three times as long as it saves.
If faults come faster than one load and two saves, with that work between them, each attempt gains only a slice, and the round crawls until they stop.
