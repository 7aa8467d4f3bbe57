# Rewriting worn packs

## The problem

Each backup puts its changes in packs of its own, and collection chose its victims by wasted space alone. Weekly snapshots keep the thin packs live, so after 56 days of hourly backups
a tree lay in thousands of them. An earlier experiment, by a model, measured its restore at 27 times the disks' sequential floor, and 29 with a node down. An image took 12 and 16. The goal is 3 with a node
down, and 4 for a snapshot of two weeks ago.

## The options

| Design | Why, or why not |
|---|---|
| Walk each newest snapshot in order, look every chunk up, and copy the worn sections as duplicates | It needs a lookup for each chunk of the store every day. The old copies are then read again, with the new ones, before they may go. Not built |
| Carry each chunk's rank in the walk through the mark, and copy victims in that order | A worker would read hundreds of victims side by side, a piece at a time, which is the very cost that it is to remove. That experiment's model has it copy 8 times the changed bytes for images, and 3 for trees. Not built |
| **Choose whole packs by what they cost a restore, and copy them in their own order** | Built |

The first two put chunks in the order of the tree. That mattered while a restore came back to a pack for each window. It now [visits each pack once](aged-restores.md), so its cost is the sum over the packs
that it touches, of a seek for each shard and the pack's length. That sum is low if the packs are large, hold little but current chunks, and keep a series together. None of those needs an order.

Most of the rest was there. The first mark already gives the newest snapshots a layer of their own, and the copier already parts the layers. So the tally gained one sum, the bytes of that first layer,
and `collection/wear.rs` chooses by it. The fence, the rescue and the retirement are unchanged, and each victim is read in one go.

- A pack is worn above 2.5 times the floor. A host's full pack at 8+3 begins at 2 and is worn once a fifth of it is superseded. A rewritten one of 32 MiB begins at 1.25, and is worn at a half. Other limits weren't tried.
- Current and older trees now go to different packs. Otherwise a pack of trees would be worn as soon as it was written, and be copied in every round.
- A hypervisor's guests write in turns, so victims are sorted by series, which the ledger knows from the snapshots' records.
- A pack that the mirror lacks isn't rewritten for wear. The next push couldn't tell its chunks from those that it has, and would read back all that was copied.
- The records and a round's notes changed, so the job's methods have new names. A round during an upgrade uses only its leader's kind of node, and none can misread another's bookmark.

## Results

Eleven nodes at 8+3, with a day of snapshots, 14 days and 8 weeks kept, and a collection each simulated day. The heads' time is counted from the nodes' reads under `strace`: a megabyte for each, and its bytes.
Each figure is one run, made just after a collection, and every restore was compared. Pairs are two sources. "0.4.0" is the earlier experiment's run of the same script.

| Heads' time over the floor | 0.4.0 | Each pack visited once | And rewriting |
|---|---|---|---|
| A tree of 50,000 files, day 7 | | 9.3 | 2.3 |
| Day 15 | 13.5 | 13.1 | 2.3 |
| Day 15, a node down | 16.7 | 16.3 | 2.9 |
| Day 56 | 26.8 | | **2.1, 2.2** |
| Day 56, a node down | 29.4 | | **3.0, 3.3** |
| Day 56, two weeks old, a node down | 23.5 | | **3.6** |
| An image saved as a file, day 60 (1 GiB in the earlier experiment, 384 MiB here) | 10.6, 11.7 | | 3.6, 4.3 |
| The same, a node down | 14.6, 16.0 | | **4.6, 5.7** |
| The same, two weeks old | 14.0 | | **6.2** |

For the trees, collection copied 74 MB a day in the last two weeks, for 23 MB added; 0.4.0 copied next to nothing. For the images it copied 208 MB for 75 added.
Three times 60 TB a day is 375 GB for each of 480 disks. Read at twice its floor and written with parity, that projects to about two hours of a disk's day.

## What is left

Images that are saved as files miss the goal. They read 2.0 to 2.4 GB for each GB, since a patched region needs its base too, and a pack may be half superseded. A node down adds about
0.6 to 1.1 GB. Images in layers, modelled disks and a snapshot taken just before a collection weren't measured. A host that reuses a few chunks from each of another's packs gains nothing.
