# A changed name in a big folder

## The problem

A leaf lists about 27 entries at 100 bytes each, 65 of them a reference that doesn't compress. A Maildir has 5% of its names changed
each night, all over the folder, so nearly every leaf was rewritten: 718 kB a night for a host whose whole trees took 761 kB on night 0.

## Options

One generated host of 120 MB was aged for 28 nights, and its listings replayed through the real encoder and cipher. The figures count
each node's record in its pack and its entry in the index, and are means of week four. The replay is in "Try short leaves where a folder
changes, and measure other ways to shrink trees and small files", and its second version in "Store a busy leaf as an amendment of an earlier one".

| Design | Mail, kB a night | Nodes | Deleted files held, MB | Web, kB a night |
|---|---|---|---|---|
| Released | 711-718 | 404 | 0 | 140 |
| Leaves of about 6 entries, always | 543, and 1,065 on night 0 | 1,498 | 0 | 131 |
| Such leaves only where one has changed | 543 | 1,498 | 0 | 132 |
| Those, without the data chunks' keys (estimated; possible only for private chunks) | 445 | 1,498 | 0 | 102 |
| One node of all edits for each big folder (its size only; no reader was built) | 206 | 173 | 9.6 | 126 |
| An amendment for each leaf, a held byte costing one byte | 425 | 650 | 0.01 | 137 |
| Costing 1/8 | 326 | 705 | 0.5 | 120 |
| **Costing 1/16** | **298** | 733 | 1.1 | 114 |
| Costing 1/32 | 271 | 752 | 2.3 | 110 |
| Costing nothing | 263 | 786 | 17.2 | 110 |

The guess was that short leaves would halve the cost, with no new format. They saved a quarter, for 3.7 times the nodes, and
eleven settings of their lengths and cuts gave 527-593 kB. What a leaf saves, the branch above it spends on 85 bytes for each leaf.

One node for a whole folder is the smallest, but a folder of a million names would need it in memory and rewrite it each night, and it
can only start afresh all at once. An amendment of one leaf needs nothing but that leaf, so the walk still streams and each leaf
decides for itself. It comes within 100 kB.

## What it costs

A node's children are in the clear and must all be kept, so a base holds on to the files that were deleted from it. Counting a held byte as a
sixteenth of an uploaded one keeps that to 0.8% of the host. Going to 1/32 would save 27 kB a night and hold 1.2 MB more, which pays
only if about a month of dailies is kept. A base never holds a tree, as a deleted folder could be of any size.

A leaf whose last change is two weeks old is not amended. That was meant to bound how long a deleted file lives on. It also keeps
quiet folders plain, where an amendment and its later expiry would cost more than one rewrite.

Marking and restores read 1.8 times the nodes of a busy folder, in one more round trip for each batch. With trees on the SSD that takes no
seek: in the run in `renames.md`, a restore made 427 reads against the released 509, and a collection 64 against 491.

Leaves now end where the parent's did. With cuts by name alone, each deleted or renamed boundary would have left two leaves without a base.

## The limit

The goal was half the best peer's bytes. In that run a night put 1.8 MB on the wire in both directions, and rustic's store grew by
2.2 MB, so it is 0.8. By the replay about 0.4 MB of it is trees. The rest is new mail, which no listing can shrink: with free metadata the
ratio would be about 0.65.

On the web fleet (`cold web --hosts 3 --megabytes 60 --nights 28 --timed 3 --keep 7 --seed 1`) a night put 3.2-4.7 MB on the wire,
against the released 20-23 MB and a growth of 17-19 MB for rustic and restic. Nearly all of that gain is from patches. By the replay, trees are
about 0.25 MB of it. What is truly new in those nights wasn't measured, so the goal of 1.15 times that is unconfirmed.
