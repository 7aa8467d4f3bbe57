# Backups that span a collection

## The problem

A backup is told "present" for a chunk, and commits minutes or hours later. Meanwhile the collector, which
sees no snapshot that needs the chunk, chooses its pack. One of the two has to notice the other.

## The options

**Drain and pin** (rules 10-14). After condemning, the collector waits until each open backup has told the
ledger which packs it has reused. Those are spared. Backups never start over, and the collector waits.

**Check again at commit.** The collector waits for nobody. A commit names the epoch that its references were
checked in, and the ledger refuses an older one. The client then asks whether every pack that it reused is
still offered, and if one isn't, makes its pass again. It is the commit "Try checking reused packs at commit in
place of drain and pin", which "Go back to drain and pin" replaces.

## Measured

`cairn-lab spanning --seed N --binary BUILD`: six nodes at 4+2. Twenty hosts have six nights of history, of which
five expire. Twenty new hosts make rate-limited first backups that share packages with them, and `cairn gc` starts
two seconds in. Every backup was restored and compared. The builds took turns, with seeds 1, 2 and 3. The machine
was heavily loaded, so trust the counts more than the seconds.

| | Drain and pin | Check at commit |
|---|---|---|
| Backups that made a second pass, of 20 | 0, 0, 0 | 19, 12, 13 |
| Source bytes read, over the source's size | 1.00, 1.00, 1.00 | 1.99, 1.90, 1.92 |
| Bytes sent, MB | 78.3, 105.0, 122.0 | 78.8, 105.1, 121.8 |
| Clients' processor time, s | 2.9, 3.7, 3.9 | 3.7, 4.2, 4.6 |
| Median backup, s | 3.6, 4.5, 3.8 | 3.7, 4.8, 3.9 |
| `cairn gc`, s | 1.5, 1.4, 1.5 | 1.1, 2.6, 1.8 |
| Victims left for the next round | 21, 15, 17 | 0, 0, 0 |
| Freed in this round, MB | 16.5, 13.1, 11.7 | 65.2, 47.4, 38.1 |

## The choice: drain and pin

One reused chunk in one victim costs a whole second pass, and the large hosts, which hold most of the bytes, nearly
always have one. Here the source was in the page cache, so the second pass was cheap. A real one comes from a
customer's disks, a command's output can't be read again at all, and a backup that takes longer than the time
between collections might never finish. A client could instead look up again every id that it reused, but it would
have to remember them all, and would still read the source for those that are gone.

The drain costs one heartbeat, at most a second, which is within the noise in the time of `cairn gc`.

## What we guessed wrong

- We expected the loser to upload more. It doesn't: what it reused was live, so it had been copied forward.
- We expected pins to spare a pack or two. They spared three quarters of the bytes, since new hosts reuse the
  popular chunks, which lie in the large, old packs. The copying isn't wasted: the next round finds those
  packs to be duplicates, compares them and retires them. But the space comes a round late.
- That showed a way to starve. The index answered with the first copy that it found, so backups could have pinned
  an emptied victim in every round. It now answers with the newest copy, which is the one that collection keeps.
