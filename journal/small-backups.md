# A small backup's round trips and connections

## The problem

A backup of ten new files of 20 kB made nine round trips, and among 40 nodes it opened 22 connections. Six of the nine were the leader's, and only opening and finishing need to be.

## The changes

| Change | By itself |
|---|---|
| The map and the series are asked for together, beside the question whether the node belongs to a rehearsal. They change nothing, so only their answers wait for that | Two round trips |
| The doubts of rule 21 are asked beside the record's upload. If the answer is over 0.1 s old at the commit, it is asked again | One |
| The host's erasures are asked for as the backup begins. One that comes later is the next backup's | One, which had been added since 0.6.0 |
| Among 25 to 48 nodes, the first four lookups go through a node that the backup writes to | 22.4 connections fell to 12.9 |

Over a line with a delay of 0.2 s, to six nodes, such a backup took 15.6 to 16.4 delays before, and 11.1 to 11.7 after. Six are requests, and four are handshakes.
With 48 hosts at once on 40 nodes, a backup cost the nodes 73 and 59 ms before, and 50 and 48 after. Those runs alternated on the same nodes' build, which lacked link-time optimisation, at a load of over 100.

New fields in the requests that open and finish would have saved the same round trips, and four requests too. Asking side by side works with the leader of the previous release, and needs no second way.

## What stands in the way

The six are the series, opening, lookups, packs, the segment with the record, and the commit. Each needs the one before it. Opening on a guess at the series would leave a failed run behind whenever the guess is wrong.

Trees, segment and record in one request to each node weren't built. The trees already travel beside the data, so no round trip would go unless the backup has under 64 KiB of data.
Sending the record beside the data would save one, but a recovery could then find a record whose packs were never stored (rule 1).

The nodes' profile is flat: 17% for TLS, 14% for the scheduler, 12% for the ledger, which all 40 apply, and under 2% for the store and the index. The rest goes with waking a thread for each of 23 puts and 14 lookups.
Storing up to 256 KiB as copies would cut the puts to 16, on four nodes, but triple the space of such packs.
