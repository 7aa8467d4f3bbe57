# Slow nodes, and overload

## The problem

A dead node cost a window about a second. One that was only slow made it two to six times as long, under `healthy`. Each client had
its own guesses, in six places, and each process began knowing nothing. Most backups are over before they could learn anything.

Overload hit bystanders: a node held 5 GB for 150 restores, 48 hosts on a slow link took a neighbour's backup from 0.4 s to over 90,
and connections took every open file. A leader that hosts couldn't reach stopped every backup.

All figures here are from a development build on a shared, overloaded machine, with all nodes on it. Each is one run unless it says otherwise.

## Who judges

| Option | Verdict |
|---|---|
| Each client compares the nodes that it talks to | That was the state. Every process pays to find out, and `status` knows nothing |
| Hosts report latencies, and the leader pools them | Not built. In a busy cluster the backlog gathers at one sound node, whose latency is then many times its peers'. And any host could condemn a node |
| The leader probes | Not built. A probe that is small enough to repeat doesn't load a link or a disk, and misses a slow SSD |
| **Nodes meter time and work, and the leader compares costs** | Built. It adds no request, and a queue doesn't raise a cost |

The verdict is a field of the map, so placement, index routing, reads, digests and `status` all got it from one condition each, and it outlasts an election.
`healthy` ignores it: a slow node's shards count, and a rolling restart shouldn't wait out a probation.

Eight nodes at 4+2, each behind 200 Mbit/s, and 48 hosts with 12 MiB each, on four cores. Seconds for the slowest host, and the median:

| One node's fault | Sound | The window in which it strikes | The next | With that node dead |
|---|---|---|---|---|
| Link at 20 Mbit/s | 5.0, 4.7 | 14.2, 11.3 | 5.9, 5.5 | 6.0, 5.6 |
| 2% of a core | 5.2, 4.8 | 10.7, 9.7 | 5.7, 5.4 | 6.1, 5.7 |
| Its disk at a tenth (24 hosts, disks of 15 MB/s) | 5.7 | 18.7 | 6.7 | 6.5, computed |
| Its index's SSD at 30 reads a second (one host, 256 MiB of stored content) | 1.5 | 9.7 | 2.0, then 1.3 | 1.4, then 2.1 |
| Stopped for 390 ms in 400 (4 hosts, mostly stored content) | 1.5 | | 1.2 | 0.9 |

With the final thresholds, the first four rows' last three columns were 14.0, 6.2 and 5.9; 13.7, 6.2 and 6.1; 17.0 and 7.0; and 11.1, 1.0 and 1.6.
A starved node that is also marked down now and then took about twelve seconds to name.

So the fault costs five to twelve seconds once, and again at each retrial of a link or disk, at last every 16 minutes.

### Wrong guesses

- **Timing each shard's arrival in its handler.** On a slow link all the shards in flight ended together, 26 s later, so the judge saw one lump and
  then nothing. The transport now counts as bytes arrive.
- **A link's cost alone.** Frames that share a full, sound link slow each other just as much. A link must also carry under half of what links have lately carried.
- **A processor's lateness alone.** With 300 backups and eight nodes on two cores, it condemned the leader, and then the next busiest. A node that uses
  half as much again as its peers is now taken to be busy. The price is that a processor that is slow but never idle, as when throttled for heat, isn't named.
  That wasn't enough. Among 300 runnable hosts the busiest node gets no larger a share than the rest, and four runs of four still had two verdicts each. A trace showed
  the condemned node 170-250 ms late beside a median of 10-40, and its link, disks and SSD looking slow for that reason alone. So a processor must be 24 times as late
  as the median, and a node that is 25 ms late isn't judged on its other parts. Two runs then had none.
- **Probing the blocking threads as well as the timer.** It would have called a hung disk a slow processor. Removed.
- **Refusing to pass on what only the admin may ask.** After any failed call to the leader the admin then got a final refusal. The node now redirects.

Passing requests on also showed that a request's retries and its side questions shared one counter of contacts. They could fall in step, so that the retries met only dead nodes.

## Memory and open files

| Fault | Options | Before | After |
|---|---|---|---|
| 150 restores through 200 Mbit/s | Counting replies once they exist is too late, since all handlers have started. A permit inside the reply's bytes would be held by the simulated *client*. So a handler reserves through its transport | Up to 5 GB | 426 MiB; 341 with 20 |
| 48 hosts on a slow link | Reserving as bytes arrive can deadlock, and half-filled frames still fill the pool. A share for each host fails once hosts outnumber shards. So frames that trickle move to a pool of their own | Over 90 s | 0.78 s; 0.61 alone |
| 200 hosts, 128 open files | First come, first served leaves each host with some of its nodes, for ever. So all nodes rank hosts alike, and the last gives way | Jammed | 200 saved, no run failed |
| Hosts can't reach the leader | A tunnel would keep the host's own certificate, but needs a second transport. A node can already destroy data, so it may vouch for a host | No backup | 2 s |

## Round trips

| Change | Its gain | The prototype's |
|---|---|---|
| Lookups borrow idle uploads' memory | 1 GiB of stored content from 100 ms away: 137-148 round trips to 62; peak 163-195 MiB to 171 | It discounted the content's size instead, and took 136 MiB on two cores |
| Calm writers poll a large cluster every 1.6 s | 2.5 requests a second to each of 24 nodes, to 0.7. A rival is noticed up to 1.2 s later | A fifth of the polls |
| A handshake gets more time once frames trickle | Behind 1 Mbit/s and a queue of two seconds: 1.38 times the bytes and unfinished at 105 s, to 1.06 and 81-87 s, in three runs of three. It passed one of two while the handshake counted as over at our last message, and three of four while a node bore only 15 s of silence in a frame | |

Connecting to all nodes at once, gathering lookups, and reading deltas lazily were prototyped, and not built.

## A verdict within a second or two

The table above has the fault cost five to twelve seconds once. Every backup that runs meanwhile pays that, so it sets the p99. The time went to a mean
over four seconds, four more of patience, and up to one for a heartbeat. Then the verdict reached only uploads that most of their group had finished.

| Change | Why |
|---|---|
| A *spell*: a part stands out in three or four reports in a row, and for twice as long as any peer's has in the last minute | A shorter mean alone would name a sound disk in the middle of a batch. The peers' spells say how noisy the cluster is |
| A late request has its process hold one call open at the leader, which returns at the next verdict | Quicker heartbeats would cost every backup. A call for each late request was built first, but a restore has a thousand |
| Writes, reads, digests and lookups leave the node at the verdict | What they send after it is wasted |
| A lookup that takes 0.5 s asks the second server, and takes only "present" from it | Two servers that hand out claims double a stampede's uploads. The first is asked again about the rest, which its filter answers |

These were measured together, and not each by itself. `cairn-lab slow` has eight nodes at 4+2, each with 200 Mbit/s and 40 MB/s, and 120 hosts, 40 at once. The fault strikes
2 s into the window. Development builds took turns on a virtual machine with eight cores, one run each. The p99 is for the smaller half of the hosts, the next 45% and the largest 5%.

| Fault | Before: window, s | p99, s | Named after, s | At `45f81db`: window | p99 | Named after |
|---|---|---|---|---|---|---|
| None | 7.1 | 2.2, 3.1, 4.6 | | 6.7 | 2.6, 3.0, 4.3 | |
| Killed | 9.1 | 3.5, 4.8, 7.0 | | 8.6 | 3.2, 4.1, 6.5 | |
| Stopped for 390 ms in 400 | 12.2 | 7.8, 9.5, 10.1 | 7.1 | 9.7 | 5.4, 6.8, 8.0 | 3.3 |
| Link at a tenth | 13.9 | 10.9, 11.9, 13.2 | 8.6 | 9.2 | 4.4, 4.9, 7.2 | 2.4 |
| Disk at a tenth | 11.0 | 7.2, 8.7, 8.7 | 7.3 | 8.7 | 4.9, 5.4, 6.4 | 2.2 |
| Index at 30 reads a second | 9.5 | 4.2, 4.3, 4.3 | Never | 7.5 | 2.8, 4.1, 4.2 | 1.8 |

So the window is within 1.2 times that with a killed node, and the small hosts' p99 is not: a killed node refuses at once, and a second or two is much beside three.
"Named after" includes the time that `status` takes. In the same place 300 hosts with the same new content uploaded 1.03 times the ideal, before and after, and a killed or frozen node added at most 1.6 s to the p99.

### On separate machines

`cairn-lab crowd` ran on ten machines of four cores, with 900 hosts, 300 at once, against twelve nodes of two cores and 400 Mbit/s, at 8+3. The fault struck after 4 s. Each build had its own
machines, whose speeds differ, and one run. A machine began to check its restores 5 s after its last backup, which held up the others' stragglers. The checks were cut off after about 25 s, and none had failed.

| Fault | Before: window, s | p99, s | At `45f81db`: window | p99 | Named after, s | Also named |
|---|---|---|---|---|---|---|
| None | 16.5 | 6.0, 7.4, 9.1 | 17.4 | 7.3, 9.1, 11.3 | | |
| Killed (270 at once) | 19.5 | 9.4, 12.0, 19.5 | 18.8 | 10.5, 10.2, 11.8 | | |
| Processor | 22.0 | 13.0, 13.1, 13.7 | 24.1 | 13.4, 20.3, 21.8 | Marked down instead | A sound processor |
| Link (270 at once) | 22.5 | 11.1, 21.4, 22.5 | 28.7 | 12.6, 17.8, 20.1 | 8, from 17. Marked down first | A sound link |
| Disk | 24.7 | 16.1, 18.1, 16.6 | 27.6 | 14.8, 16.6, 16.8 | 1.5, from 8 | |
| SSD | 24.8 | 11.0, 11.0, 24.7 | 29.7 | 8.9, 9.7, 13.3 | 2; before, never | Two sound links |

**That shows no gain, and the goal missed.** It also showed false verdicts, which seven busy runs on one machine had not. The links were named when only stragglers were left and restores filled the network.
So a link's spell is now judged by what the others carried as it began, and not by their best. A processor's needs the node to use no more processor time than most. Both causes are inferred,
and neither change has been run on separate machines. On one busy machine they gave windows of 8.8, 8.1, 8.6 and 7.3 s for processor, link, disk and SSD, against 8.7 with the node
killed. The small hosts' p99 was 5.3, 3.9, 4.6 and 2.6 s, against 3.8.

| Same machines, no fault | At once | MB/s | A node's peak, MiB |
|---|---|---|---|
| Backups | 27; 90; 300 | 309; 351; 335-353 | 61; 92 |
| | 900 | Six machines of nine ended in 19-28 s. Three hadn't after 46 s, beside the others' restores | 361 |
| Restores | 90 | 510 | 83 |
| | 800 or more | 218, by the last machine to end. Eight ended in 14-23 s | 355 |

Memory is bounded and no command failed, but throughput fell, and nodes were marked down or slow. A hundred hosts shared four cores, and the tunnels took the nodes' cores, so the cause isn't known.
On one machine behind links of 100 Mbit/s, 300 backups took 21.5 s with 30 at once, and 29.2 s with all at once. All but the largest had ended by 21 s. A sound link was then named,
so stragglers that trickle to one node can still condemn it.

### Wrong guesses

- **A link's cost rises at once.** A link that drops packets leaves most senders waiting for their timers, and the cost took a second to pass its peers'. Its rate fell at once.
- **A starved node reports regularly.** Its reports get lost, or leave just before a wake-up is noted, and each such gap ended its spell.
- **A starved node uses far less processor time than its peers.** At a limit of 0.7 times theirs, the node above was named after 5.9 s: it runs on all cores when it runs.

## Sound nodes under load

`cairn-lab crowd` ran again with release builds: twelve nodes of four cores and 400 Mbit/s at 8+3, ten machines of eight cores, 900 hosts, 300 at once, and no checks until all were done.
Each row is one run. Packets were 60,000 bytes, so a full link dropped many: a machine of hosts sent about 7,400 again in a window. Processors differed, one by a factor of four.

| Build | Fault | Window, s | p99 by size, s | Sound nodes named slow | Marked down |
|---|---|---|---|---|---|
| Before | None | 15.8 | 7.6, 7.6, 14.9 | 0 | 2 |
| | Killed | 20.1 | 9.0, 12.7, 14.9 | 0 | 1 |
| | Processor | 27.3 | 16.4, 15.3, 27.3 | 0 | 2 |
| | Link | Over 28.9 | Over 20 | The leader's link | 0 |
| With trials | None | 17.0 | 9.9, 9.6, 11.8 | 0; eight suspects passed | 0, and 3 during the checks |
| | Link | 20.3 | 13.7, 15.5, 16.4 | 0 | 1 |

The slow link was named after 6 s, and `cairn_slow_node` showed it, as it did the processor. The leader changed in most runs. Of the changes below, only trials have run on separate machines.

| Fault | Options | Chosen |
|---|---|---|
| A node can't tell its slow link from senders that trickle | Tighter thresholds were tried twice, and failed. Counting senders fails too, since many back off together | The leader sends the same bytes over the suspect and the least crowded link. Without that, the busy simulation names a link in 8 seeds of 8; with it, nobody in 40 |
| A disk was named that cost eight times its peers' for a second, and took as many bytes | | It must be busy 90% of the time, and not 50% |
| Sound nodes' reports came up to 2 s apart, and 1.3 s meant down | A longer fixed time would slow every calm cluster | Four times what most others have lately been silent, unless the node refuses calls |
| The test of a starved node failed in 3 seeds of 20 | A node that doesn't vote learnt of commits from the starved one, so every write to it waited | It changes its source. 60 seeds pass |

On a quiet machine of 32 cores, `cairn-lab slow` gave these in three runs, with release builds:

| Fault | Window, s | Small hosts' p99 | Middle | Largest |
|---|---|---|---|---|
| Killed | 8.5-8.9 | 3.7 | 4.5-4.6 | 5.8-6.3 |
| Processor | 7.9-8.4 | 3.9-4.4 | 4.3-5.2 | 5.6-6.5 |
| Link | 8.4-9.5 | 3.8-5.1 | 4.3-6.1 | 5.9-7.5 |
| Disk | 8.1-8.7 | 3.6-4.1 | 4.2-5.2 | 6.4-6.5 |

### Ten times the hosts

There, 300 backups ran at 58-59 MB/s with 30 at once, and at 41-48 with all at once. So processors weren't the cause. The window grows with the objects that are sent again: 26 s with 85, and 30 s with 280.
In a trace, 49 of 56 came from the transport, which gave up a sound node after 1.5 s because that host's few connections to it were in TCP's back-off.
On separate machines nine tenths of 900 backups at once had ended by 19.5 s, and the last after 35, against 15.6 s with 30 at once. One machine didn't finish either run in time.

More patience was tried, in three runs each. As it is, the windows were 26.3, 28.5 and 26.9 s. With 5 s once any node had been late they were 23.8, 28.9 and 25.0, and with 5 s always 25.3, 27.1 and 27.0.
That is within the noise, and nearly as much was sent again, so the trace doesn't tell the whole story and nothing was changed. Not tried: having a node grant turns to send, so that its link never overflows.

`TCP_THIN_LINEAR_TIMEOUTS` looked like the cure: on separate machines it moved the 99th percentile of the ends from 29 s to 19, in one run. On one machine the windows were 27.9, 31.0 and 45.7 s with it, and
28.4, 29.0 and 30.1 without, so it was taken out again ("Keep thin connections from doubling their wait after each loss"). In the worst of those runs, where hosts and nodes shared eight cores, a sound processor was named.

600 restores at once took 37 s, and 60 at once hadn't ended after 20. Every host restores the same 4 MiB, which probably makes that a measure of a few nodes' links.

### Two tests

`the_backlog_at_the_slowest_disk_is_waited_for` had a disk a thousand times slower than its peers, and demanded that nothing be sent again. Going round slow nodes demands the opposite, and it had passed only because it ended before the
old judge's patience did. Its replacement keeps the workload and limits, and fails if the writer stops believing a node's progress. A second test covers a somewhat slower disk with the judge at work.
The test of a paced round held in 5 seeds of 20, since only a quarter of its time was paced work. Its nodes' work now takes longer, and the same limits hold in all 20.

## Parity and a slow node

Comparing a pack's parity first went round a node that was marked slow, as reads do. The simulation then had a second host rely on a wrong shard on such a node. Giving that node the usual
patience made four hosts that reuse another's packs take 4.1 to 4.5 s beside a starved node, against 0.3 to 0.5 s with it dead. But those packs had all been compared before. Only the node that had done it knew,
and hosts no longer asked the slow one. A node now tells the pack's others: 0.92 s against 0.83. A pack's very first reuse still waits for the slow shard, for up to 2 s: 2.8 s in that case.

## What is left

- Only the leader names a node, but the clients keep their own deadlines, since it sees neither one host's path, nor reads, nor one stuck shard in an idle cluster. Those are `delays` (dead or alive), `health` (reads),
  `laggards` and `spread` (writes), and the lists of nodes that have just failed in `route` and the index. The store's tests of stuck and somewhat slow nodes rest on them. They weren't merged.
- Only a link's inward direction and a disk's writes are metered. Reads go round those by hedging.
- A slow leader keeps its seat if every node votes.
- A host of 0.2.0 gets groups without the slow node, but still asks it for lookups.
