# A stopped backup carries on

## The problem

A backup that was stopped sent nothing twice, but read everything again. A host whose disk needs two windows never got a snapshot. Stopped with
144 of 200 MiB stored, the next run read 200 MiB to send 33. It now reads 33.

## Where the progress is kept

Only the last way was built.

| Way | Verdict |
|---|---|
| Commit a partial snapshot, as the next parent | Retention, `latest`, the totals and every reader would have to know it, and a kill commits nothing |
| A cursor in the walk | The walk has no one order, and what lies behind the cursor may have changed |
| A local log of what was read, under each file's stamp | The walk needs no hook and runs as usual, so it sees every change. A section is noted like a small file |

A note is taken only if every write would move the ctime. It needn't wait for the file's verdict: once the file is written to, its name never matches again.

## What makes a note count

The log may be stale, damaged or ahead of the uploads, so it vouches for nothing. The index is asked about each chunk, which also pins its pack. But
"present" isn't enough, since any host can publish any bytes under an id, and verifying a copy cheaply takes the content.

| A copy counts if | Verdict |
|---|---|
| The index has it | A host that is killed before an upload would rely on a forgery |
| One of this host's own writers made it | Whatever was shared with other hosts is read again in every window |
| Or else after a download | That is slower than the disk that it saves |
| The cached index remembers it | It holds 32,000 chunks |
| The stopped run has a receipt for that chunk in that pack | Built. It takes 8 bytes a chunk |

On the way it turned out that asking whether a chunk is held put the unverified answer in the cached index, whose entries aren't verified again. It no longer does.

## A wrong guess

The first version passed its tests, and saved nothing in the real case. It wanted the tree nodes to be in the cluster too, but over a saturated link their
pack isn't sent until the end. They now come from the file cache and are offered again.

Two bugs were planted: a name without the ctime, and no check of the chunks below a tree. The seeded test of stops, edits, lost chunks and a damaged log caught both.

## Limits

- All notes are checked at the start, at one lookup for 4,096 chunks, in two tables of 4 MiB that spill to disk. The largest trial had 300,000 files of 1 kB,
  and was stopped once and killed once. The third run read 182 MB of the 300, and peaked at 123 MiB on two cores, with tables of twice that size.
- A device has no stamp. Its counters show that it held still for one read, but not that it is the same volume a day later, so it is read again.
- A file that changes every day must be read within one window.
- A hard link that was partly taken over has no digest, so a restore compares its names' bytes.
