# Not waiting for the nodes

## The problem

[On 87 machines](where-the-windows-time-goes.md), servers spent 56% of their time waiting for replies: 22 s for lookups and 14 s for uploads. With a rack frozen, verifying a fleet-wide update took 46 s more.

## Method

Real nodes ran on one machine at 8+3, with a fully split index, and a relay delayed the hosts' connections. Each host had two cores, and a sample of the backups was restored and compared.
The machine's load was 50 to 150 on 32 cores unless a row says otherwise. So crowds were bound by the processor, and **only their counts mean much.** The 87 machines weren't run again.

## Why lookups seemed slow

- **The index had four ranges in that run,** since a range holds 16 million entries and there were 48 million. So a batch asked four servers and not forty, and those four had all of the fleet's lookups.
- **The stopwatch blamed lookups for other stages' time.** A moment went to them whenever one was under way, even if it only polled for another host's claim, or both cores were sealing.
  A backup that was bound by its processor showed 0.6 of its 1.8 s as lookups. The later stage now gets the blame, so `waits` can't be compared across this change.
- **A lookup that met any claim waited for the claimant's newest deltas,** though claims outlast their uploads by up to a minute. It now does so only for a claimed chunk that it hasn't found.
- **A host that waited for a claim closed its packs five times a second,** in case somebody waited for it too. It now does so on a guess only once its source has ended.

The guesses about shared connections and disks were wrong. Lookups have a connection of their own, and segments are read from their copies on the SSD. Among 20 nodes, a lookup's handler took 0.1 to 0.5 ms without claims,
and 2 to 6 ms in a stampede, while a fetch of slices took 6 to 31. **The 0.2 to 0.5 s of the large run weren't reproduced.** What remains as their cause is the four servers' load, or the queue in each node's tunnel.

In three alternating stampedes of eight hosts, fetches of slices fell from 129-198 to 108-128, commits from 53-56 to 39-49, and shards from 869-907 to 723-861. The time stayed at 5 to 7 s, which was the processors'.

## Making the host independent of the delay

| Option | Verdict |
|---|---|
| Take late answers for "absent" while nothing is being found | Rejected on paper. At 0.3 s and 160 MB a second, each host would upload the first 48 MB of an update again. That is 190 GB for 4,000 hosts, and as many different copies to verify |
| Drop content during its lookup, and read it again | Rejected on paper. A file that changes in between costs a second pass |
| A large fixed window | Every backup would pay its memory, and each of a hypervisor's guests would have one |
| Admit content while the cores have little queued | Rejected on paper. Answers come in bursts, so the cores would idle for a round trip after each |
| **Borrow from one pool for the process, by the measured delay** | Chosen. It replaces the loans from idle uploads |

Content borrows what the cores get through during a lookup. Uploads borrow while each is stored within two seconds, so a slow link keeps its two.

| One host, 600 MB in files of 200 kB, 300 ms away; two alternating runs | Before | After |
|---|---|---|
| New data, s | 34.1, 34.0 | 16.8, 17.4 |
| Another host's data, s | 32.2, 32.6 | 12.3, 12.1 |
| Peak MiB for the first; the second | 117; 89 | 198; 151 |
| 300 MB without delay at a load of 17: s; MiB (one run) | 1.8; 120 | 1.8; 106 |

About 2.5 s of each far run are its opening and its commit. The processor's floor was about 4 s for new data and 3 s for another host's.

**What went wrong on the way.** In the first version content could take the whole pool while the uploads lacked room, and each request for new groups stalled all uploads for a commit. A GB then waited 12 of its 21.6 s for uploads.
Content now borrows only while an upload could start, and groups are renewed in the background. Together that left 6 of 17 s for 600 MB, on a busier machine. The two weren't measured apart.

The next version counted loans when it told nodes how patient it was. Collection rests only for backups that are in a hurry, and a window beside it took 1.8 times as long as one without. With loans left out it took 1.20 times,
where the old code took 1.16 and 1.34. Each is one run of `cairn-lab disks --nodes 12 --code 8+3 --modelled-nodes 12 --disks 2 --disk-gibibytes 1 --slowdown 6 --stored-megabytes 1200 --collect --hosts 4 --megabytes 150`, so the first may have been noise.

## Verifying while a rack is silent

No node could give the digest of a shard that was away. So every host downloaded eight times those bytes and rebuilt them, through the queues of restores. Now one node of the pack does that once, checks it against a ninth shard, and remembers the digests.
A host still compares every chunk with the bytes that a restore would read.

| Ten hosts verify 30 MB each, on 20 nodes in five racks; one run each | Before | After |
|---|---|---|
| MB that they received with all nodes up | 25 | 12 |
| With a rack that had just frozen; a few seconds later | 229; 228 | 14; 18 |
| Reads that nodes served with that rack frozen | 1,684; 1,661 | 205; 112 |
| Questions about parity, now that a host remembers the answers | 510 | 155 |

At the old rate, the large run's 167 servers would have fetched 25 GB. Its nodes took in about 1.2 GB a second, so that is of the order of the 46 s.

## A small backup

A backup now connects to its record's nodes as it opens, and to its pack's nodes beside its first lookup. At 200 ms, one of 200 kB takes 7.6 to 9.5 round trips with its TLS handshakes, where it took 10.1 to 10.6. The relay hides TCP's own.
Six requests still follow each other: the series, the opening, the lookup, the packs, the record and the commit. The record can't go with the packs, since a recovery adopts the records that it finds.

## What stands in the way

- **Memory.** At 300 ms, content and uploads would need about 130 MiB together to keep two cores busy, and have 94.
- **The processor.** Random bytes took 5.4 s a GB on the busy machine. Their profile is flat: copies 11%, the kernel 36%, hashing 8%, the cipher 8%, cutting 6% and the probe for noise 5%.
  Files of 200 kB took 10.5, of which zstd has nearly half. Neither was changed.
- **A lookup is still one request for each chunk** of a large file, once there are more servers than a batch has chunks. Joining batches would make each wait for more servers.
