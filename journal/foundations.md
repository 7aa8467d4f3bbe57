# Foundations: grow-only sets and fenced compaction

Two questions come before any code. How can thousands of writers add to one index without taking turns? And how
can anything be deleted from it while a writer may be asleep?

## Merging

A set that only grows is merged by union. Union is commutative, associative and idempotent, so copies agree
whatever the order, grouping or repetition of merges [1]. Adding a second set of removed elements allows
deletion, but a removed element can then never return. Tagging each addition uniquely lifts that limit, and the
cost is tags and tombstones that pile up [2].

That settles three things.

- **An element is (chunk id, place), not a chunk id.** Chunks do come back: a host uploads what was collected
  last week. The pack id never recurs, so it is the unique tag, and it costs nothing, as a reader needs it anyway.
- **There are no tombstones.** Removal is by pack, and the ledger lists the live packs, so what is removed is
  the complement of a set that we keep in any case. A late or repeated segment can't revive anything, and an
  entry of a retired pack can be dropped at leisure.
- **Consolidation may merge any segments, in any order.** A key-value store has to keep its runs in order of
  age, because a newer value hides an older one [3]. We don't. So any subset of segments is a valid job, jobs
  need no coordination beyond naming their inputs, and an unreadable segment can be left out and mended later.

What it doesn't settle: the laws say that copies converge, not when a copy is complete. "Absent" from a partial
copy is harmless to a backup and wrong for a restore. So a server tracks the ledger position up to which it is
complete, and the two kinds of question wait for different things.

## Fencing

Kopia's index is append-only too. It compacts an epoch's files once that epoch lies far enough in the past that
all clients must agree on its contents [4]. Safety rests on elapsed time, and so does the backlog: one operator
with the default 24-hour epochs had about 4,000 index files waiting while compaction worked as designed [5].

SlateDB commits by creating the next numbered file if it is absent, and collected old files after a minimum age.
A writer that stalled for longer could create a name that had been used and deleted, and take that for success.
Raising the age only makes it rarer; the proposed fix is a durable boundary, moved before anything is deleted
and checked after each write [6].

That settles the rest.

- **No margin of time is a fence.** Whether a writer may still commit is decided by the ledger, in the same step
  as the commit. A timeout only chooses when to close a writer.
- **Deleting a name must not free it.** Every object's name holds its writer's number and a sequence number,
  and neither recurs.
- **Move the boundary first.** Collection raises the epoch and waits for each open backup to acknowledge it or
  be closed, before it marks for the last time.
- **Consolidation needs no epoch.** It removes no live element, so one check is enough: that its inputs are
  still listed. With a commit order at hand, deltas can be merged seconds after they are written.

## Sources

Of 1, 2, 4 and 5, only the opening or an excerpt was read; of 3, the first half.

1. GSet, <https://tractat-us.github.io/kuilt/guide/crdt-gset.html>
2. G-Set, 2P-Set, and OR-Set, <https://learn.padho.ai/wiki/g-set-2p-set-or-set>
3. SlateDB, `rfcs/0002-compaction.md`, <https://github.com/slatedb/slatedb>
4. Kopia, DESIGN: Append-only index management, <https://github.com/kopia/kopia/issues/1090>
5. <https://github.com/onedr0p/home-ops/pull/11650>
6. SlateDB, `rfcs/0026-garbage-collector-boundary.md` (a draft)
