# Packed tables in the ledger

## The problem

Every node kept a row for each writer with live packs, as four `RoaringBitmap`s in a `Vec` in a persistent map. Earlier figures came from
writers with 1,000 packs. An hourly backup has about 20, and its row stays until the last of them goes. A voter also decoded every snapshot
and every job at each start.

The example `start` of `cairn-ledger` makes such a ledger by its own commands: 40 nodes, 5,000 hosts, 54,000 series, 20 packs in four groups
for each writer, and records with 500 sealed bytes. It then loads the state or the placement in a fresh process. It leaves out Raft, the disk and
the log's replay. The machine had three to five times as many runnable threads as cores, so times are processor seconds, and are high.

## The design

A `Table` is a persistent map of pages. A page has up to 256 rows or 8 KiB, as sorted keys and packed bytes, and a change replaces one page.
Copies of the state share pages as they shared nodes, so digests, views and a placement's changes still cost what differs.

- **No separate map of changes.** The first plan was immutable runs under a small map, merged now and then. Replacing 8 KiB costs less than the
  rest of a command, and needs no merge, no tombstones and no second lookup. The runs weren't built.
- **No mapping of files.** The pages are in memory. Mapping would save a voter the copy at its start, but the state travels through Raft as one value.
- **Large values stay unpacked.** A writer with a million packs would otherwise be packed again for each pack.
- **Pages are in memory at every level.** Level 7 changes only the stored form, so the move is the next snapshot, which replaces its file whole.
  Digests are of the rows' old form: the old and the new code gave the same sums for a placement of a million writers, and the golden logs of levels 1 to 6 pass.
- **A row's head answers passes.** A snapshot's row begins with what `GetSeries` needs, and a forgotten one's with its host and dates. A backup's
  question still looks at each head in its series, but decodes at most seven records.
- **Summaries are stored from level 7,** or a start would read every snapshot to make them.

## What each part gained

| A node that doesn't vote | Before | Pages in memory (level 6) | Stored packed too (level 7) |
|---|---|---|---|
| Resident with a million writers, MB | 630 | 53 | 50 |
| Its peak while loading, MB | 755 | 179 | 81 |
| The placement's bytes, MB | 130 | 130 | 32 |
| Loading it, wall seconds | 3.3 | 3.4 | 0.05 |

A quarter of a million writers took 20 MB, so a row costs 40 bytes. That projects to 1.0 GB for 500 million packs, against 15 GB before.
The names of 2 million records add 60 MB. While a node loads, it also holds the 0.8 GB that it reads.

| A voter, seconds to read and decode | Before | Level 6 | Level 7, with jobs decoded | Level 7 |
|---|---|---|---|---|
| 500,000 snapshots | 10.5-12.1 | 13.9 | 2.6-3.2 | 0.6-0.8 |
| 2 million | | | 4.6-5.2 | 2.5-3.2 |

With 500,000 snapshots a voter had 869 MB resident before, and has 444. With 2 million it has 1,525 MB, of which 1,000 are the sealed records.

## Wrong guesses

- The snapshots seemed to be all of a start. Once they were packed, two seconds were left whatever their number. Those were the 54,000 jobs with
  their eight runs, which real figures make larger still. Each job now stays packed until it is first read.
- Until the level rises, a start is about a fifth slower than before, since each record's head is made as it is loaded.

## What it costs, and what is left

A million lookups of random packs took 3.4 s against 3.9. Counting all packs took 0.4 s against 0.2, and a whole digest 3.5 s against 2.6, in single runs.
A whole digest unpacks every row, so at 25 million writers it would take over a minute of one core, every half hour. Hashing the packed bytes would end that.

A view's packs come in pages, but its roots still come whole, and `cairn snapshots` and `latest` still hold all of one host's records.
