# The full index, consolidated

## The problem

The first run at 6 billion entries (`scale.md`) ended in a merge that never finished, so consolidation had no time at
that size. Its "night" was also made of whole segments, which no backup writes. And its one cold run had a p99 of 81 ms,
against a goal of 50.

## Method

100 virtual machines with 2 cores and 8 GiB at 8+3. One with 4 cores looks up batches of 1,000 ids, half of them present,
and checks each answer. Traffic goes through tunnels on the machines' own cores. The entries have no chunk data behind
them, and are a quarter smaller than real ones.

`index fill` writes the index in place: 6 billion entries in 43 s. `index night` then adds 100 million from ten more
machines, as 100,000 deltas from 2,000 writers, 300 at once. They carry no data, so a night that would take 40 minutes
arrives in 12 s. No lookup missed a stored chunk, and no node logged a warning.

## Lookups

Milliseconds for a batch. Each cell has the middle run's median, and then each run's p99.

| | 1 billion | 6 billion |
|---|---|---|
| Warm, 1 in flight | 3.0; 9.3, 7.5, 6.9 | 4.3; 8.5, 9.8, 9.5 |
| Warm, 4 | 5.9; 9.9, 10.4, 10.2 | 10.1; 17.1, 15.3, 15.1 |
| Warm, 16 | 11.0; 17.8, 16.2, 16.9 | 16.7; 24.1, 27.4, 24.8 |
| Page cache dropped, 4 (the first column at 1.1 billion) | 10.6; 17.3, 17.0, 16.9 | 11.6; **103**, 17.2, 16.3 |
| During a night, 1 | 4.8; **74, 60, 65** | 4.9; **70, 84, 82** |
| During a night of 20 writers at once, which takes 44 s, 1 (at 7.2 to 7.5 billion) | | 8.2; 44, 48, 47 |

So the goal is missed while a night arrives at 200 times its real rate, and just met at 50 times. The cause wasn't
profiled. A batch waits for the slowest of 100 machines, each of which has two cores and is also merging.

## Consolidation

24 nights took the index from 6.0 to 8.4 billion entries. Seconds from a night's first delta:

| Nights | Committed | Consolidated | Times an entry was rewritten | Lookup p99, ms |
|---|---|---|---|---|
| 1 to 3 | 12.3, 12.2, 12.0 | 15.4, 15.3, 15.0 | 2.9, 4.2, 4.3 | 70, 84, 82 |
| Nine other plain ones | 12.2 to 14.1 | 14.6 to 17.2 | 3.6 to 4.3 | 68 to 109 |
| 6, 12, 23: the 256 ranges of the second level split | 16.0, 17.6, 19.3 | 19.0, 20.7, 20.7 | 9.9, 9.3, 9.4 | 110, 101, 100 |
| 13 to 15: 20 writers at once | 44.0 to 44.6 | 47.0 to 47.6 | 4.9 | 44 to 48 |
| 16, 19, 20, 21: 9 s after every node was killed | 13.2 to 14.5 | 14.7 to 17.6 | 4.1 to 4.3 | 125 to 178 |
| 17, 18: the same, and deep segments were merged | 15.7, 20.6 | 30.3, 23.8 | 19.6, 10.7 | 257, 203 |

Consolidation keeps pace with the commits. The last 3 s are the timer for gathering a last few deltas. At most 18,435 deltas
waited. At 1 billion, three nights took 15.5, 14.9 and 15.3 s, so the size hardly matters.

Three nights would have hidden the dear ones. Ids are uniform, so all ranges of a level fill up on the same night. Giving each
range a slightly different limit would spread that out, and hasn't been tried. "Consolidated" also doesn't wait for servers to
fetch the outputs, as they answer from the inputs meanwhile. That is the likely reason for single batches of 2.5 s just after
nights 17 and 18.

| For each node: median (most) | 1.4 billion | 6 billion | 6.3 billion, after three nights | 7.5 billion |
|---|---|---|---|---|
| Resident memory, MiB | 137 (181) | 260 (300) | 310 (391) | 370 (460) |
| Its peak, MiB | 293 (383) | 316 (368) | 471 (549) | 513 (618) |
| Disk for tables and for shards, GiB | | | 2.5 and 3.0 | 3.1 and 3.6 |

After all 100 were killed at 6.3 billion, all were listed as up 4 s later, and the next lookups missed nothing (one run).

## Cold lookups

The guess was that a server's reads, made one after another, caused the 81 ms. On these machines it wasn't so. Cold runs were
slow only when they closely followed heavy writing, and otherwise hardly slower than warm ones: the virtual disks most likely
answer from their hosts' memory. And with 100 servers, each has only five reads in a batch.

With fewer nodes the guess holds, so reads are now spread over threads. The p99 in ms, with the two versions run alternately:

| | One read at a time | Up to 16 |
|---|---|---|
| 100 machines, just after a night, 4 in flight | 22, 53, 19 | 37, 18, 16 |
| One node with 200 M entries, 1 in flight, on a busy machine | 541, 807, 419 | 50, 43, 23 |

Spreading every batch would cost a warm one more than its reads do. So a batch starts on one thread, and spreads once reads
are slow. The version in the table spread after one slow read. On a busy machine a thread that loses its core looks the same,
so it now takes two.

## Beside the peers at 16 M chunks

rustic's prune had seemed never to end. The time went into filling: it stores about 22,000 tiny chunks a second, so 16 M take
13 to 16 minutes, and the prune then takes 3 or 4. On three 8-core machines, collection took 6.9, 10.3 and 7.0 s against rustic's 174, 258 and 186.
Each host's cache also holds the whole index, and sixteen of them took 10 GB.
The peers' hosts now share one cache in such a store, which favours them.
