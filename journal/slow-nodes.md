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

## What is left

- The clients' own rules remain (`delays`, `health`, `laggards`, `spread`, and the index's shunning). They cover the seconds before a verdict, and paths that only one host
  finds slow. A lookup isn't hedged: two servers that both hand out claims double a stampede's uploads.
- Only a link's inward direction and a disk's writes are metered. Reads go round those by hedging.
- A slow leader keeps its seat if every node votes.
- A host of 0.2.0 gets groups without the slow node, but still asks it for lookups.

## Parity waits for a slow node

Comparing a pack's parity first went round a node that was marked slow, as reads do. The simulation then had a second host rely on a wrong shard on such a node.
The comparison now gives a slow node the usual patience. Four hosts that reuse another's packs take 4.1 to 4.5 s beside a starved node, against 0.3 to 0.5 s with that
node dead (three runs). That the wait is the whole cause wasn't traced. Comparing when a pack is written, or afterwards in the background, would take it off the hosts' path.
