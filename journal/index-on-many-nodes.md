# An index whose costs don't grow with the cluster

## The problem

With the index spread over all nodes, a backup of ten files cost the cluster 0.055 processor seconds on 12 nodes and 5.5 on 1,000.
There were four causes. Every server read each new segment from the few nodes that hold it. A server read every delta whose writer had no claim
there, which for a small backup is nearly every server. A backup with claims polled every server. And a larger backup connected to every server.

The floor is one lookup for each new chunk, one crossing of each entry to its two servers, and one heartbeat for a backup that waits.

## Segments and deltas

| Option | Verdict |
|---|---|
| Keep the index on 48 nodes | It hides the growth, and asks 6 GB of RAM of those nodes however many others there are |
| The job that writes a segment pushes each server its slice | Every server must hear of every segment, if only that its slice is empty. A server that missed a push needs a way to pull as well |
| A listing says which ranges its segment touches | It needs a stored field of up to a kilobyte, and from a few thousand entries it says "all" |
| **Servers pull slices from one node, and small ones only on demand** | Chosen. Nothing is stored, and a server that nobody asks does nothing |

The first three were rejected on paper. A server fetches unasked only a segment with at least 16 entries for each range, so that
request is spread over a hundred entries or more. Any other fetch is caused by a request, and one fetch gets all that the server has put off. So a backup
causes at most about as many fetches as lookups.

All deltas and small segments have the same slicer. Spreading them by their ids would turn one request into one for each delta. Rotating the slicer
wouldn't lower its peak, and would cost every server a new connection. That node handles each new entry a few times, and one request from each busy server
for each gathering. Gatherings therefore come at 1,024 deltas, where an index of many ranges had them at 32. Its load in a full window hasn't been measured.

A server now takes the lack of a claim to mean that a delta has nothing for it. That holds only for writers that opened after it became the range's first server, so it
records the last writer of that moment. It does so again at each new epoch, because collection's copies have no claims. A mistake here costs a
second upload. A restore never relies on it.

## Claims

| Option | Verdict |
|---|---|
| A claim lasts while its writer is open | A killed claimant would hold up its waiters for 30 to 60 s instead of 5 |
| A claimant polls one server, which the others ask | That is a second heartbeat, and in a stampede every server calls every other |
| **A server reports a claim that is met to the leader** | Chosen. The leader knows who is alive, and the answer to a heartbeat carries the news |

In a stampede the leader gets at most two reports a second from each server. A claimant hears of a waiter within 1.5 s, where a small cluster took 0.4 s.
Polls also told an idle claimant that its first server had frozen, so that it could repeat its claims at the second. Without them, such chunks may be uploaded twice.

## Relays

A relay saves connections, not lookups. A batch of 50 ids still goes to nearly 50 servers in a large cluster, so lookups grow with the nodes until there is one for each chunk.
The first version gave up at any new map. A test with 50 nodes then had one batch of four asked directly, so it now gives up only when one of the
servers in question is down or slow.

## Figures

`unshare --net sh -c 'ip link set lo up; cairn-lab small-backups --code 8+3 --nodes N --cairn BINARY'`, on four cores of a machine with a load of 40 to 90.
Each cell has 0.4.0 and then a development build without link-time optimisation, as medians of three runs of 20 backups. The builds didn't alternate run by run,
and processor times are noisy: an earlier build of the same design gave 175 and 270 ms on 150 nodes.

| One backup of ten files | 12 nodes | 48 | 150 |
|---|---|---|---|
| Reads of the store | 7.9; 0.5 | 75; 1.8 | 514; 1.8 |
| Requests for slices | 0; 0.6 | 0; 4.5 | 0; 9.6 |
| Lookups | 8.5; 8.9 | 14; 14 | 38; 15 |
| New connections, the nodes' own included | 12; 12 | 32; 23 | 163; 29 |
| Requests for the ledger's log | 11; 13 | 69; 61 | 226; 169 |
| The nodes' processor time, ms | 36; 34 | 148; 104 | 676; 290 |

A backup of 1,000 files on 150 nodes, in two runs of six:

| | 0.4.0 | Now | What gains it |
|---|---|---|---|
| Reads of the store, and requests for slices | 2,045 and 2,333 | 54 and 60 | Slicers |
| New connections | 432 and 446 | 34 and 61 | Relays, and slicers among the nodes |
| Lookups at the servers | 1,247 and 1,267 | 886 | Most likely the end of polls |
| The nodes' processor time, s | 1.69 and 1.76 | 0.68 and 0.72 | |

**The goal of twice the cost on 12 nodes is missed.** The index's requests now stop growing at about one lookup and one fetch for each chunk. But every node still applies every commit,
and for a backup that runs alone each node makes one or two extra requests for the log. A profile of uninvolved nodes was flat. Voters answer at most 5,000 such
requests a second, so in a full window many backups would share each. Applying the commits would remain, at 14 to 44 µs for each on each node.
To remove that, a node must hear only of the writers and packs that concern it.

## At 60 billion chunks on 40 nodes

Each server then has 3 billion entries. One node with 8 and 32 million synthetic entries gave these slopes, in one run each:

| | For each entry | Projected for each node |
|---|---|---|
| RAM | 2.1 bytes | 6.4 GB |
| SSD | 22 bytes; real entries take 31 | 93 GB |
| Processor time for a start, from the page cache | 8 ns | 25 s |

What bound was the number of tables, of which such a server has over 10,000. Each table that was loaded had the server go through all the others in
search of stray files, and each lookup went through all tables of its range. With 8,193 small tables in one range (`index fill --entries 1000000 --segment-bits 13`), one run each:

| | Before | After |
|---|---|---|
| Processor time for a start | 61 s | 2.0 s |
| A lookup of four ids, median | 0.61 ms | 0.09 ms |

Collection's tally took 12 bytes for each pack on every worker, so 6 GB at 500 million. Each of 40 workers meets a pack only three times, so above 67 million packs they send
each entry's part to the pack's keeper at once. By calculation a keeper then takes 0.7 GB, and the sums take three times the traffic. That path hasn't been run at that size.

The views that workers use share their memory with the ledger. But a view that is sent, as to `check` or to a node that searches the segments, still has every pack,
which would be 1 GB. That isn't mended.

## Checks

The ledger's protocol is unchanged. The model already lets a server give any subset of the offered packs, so it covers late slices and lost claims as it is.
The simulation now splits the index into 8 to 128 ranges in two storms of five, and one in ten has 9 to 17 nodes. Relays need 49 nodes, so only a scenario tests them.

## Following the ledger at leisure

Above 32 nodes, a node that doesn't vote now asks for news four times a second, as when idle. It asks at once if a request waits for a commit. Each cell has the medians of three runs before and after, on an overloaded machine.

| One backup of ten files | Requests for the log | The nodes' processor time, ms |
|---|---|---|
| 48 nodes, one host | 62; 17 | 86; 78 |
| 150 nodes, one host | 203; 22 | 289; 275 |
| 150 nodes, `--hosts 12` | 195; 10 | 152; 88 |
| 12 nodes, `--hosts 12`, where it doesn't apply | 10; 10 | 23; 27 |

**The guess that the requests were the cost was mostly wrong.** A lone backup still gives every node news, and each of its watchers then wakes. That profile is flat. The wakings are now bounded for each second, so
backups that overlap share them, as the target's 55 a second would. The goal is still missed, and 1,000 nodes weren't run. The price is up to a quarter of a second more before most nodes have a snapshot's commit.

On 12 nodes, a lone backup costs 38 ms where it cost 32 in 0.4.0 (one run each). It causes 9.5 requests for acknowledgements, which rule 43 added, and 4 more puts, as a pack of its own for the trees would. It saves 5 reads.
