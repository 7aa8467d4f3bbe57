# Arranging the backup by stage

`Pass` held all that the threads of a backup share. Every file used it, and it named the inventory, the base cache and the pipes, which
used it in turn. That tied 16 files into a circle, and any work on reading, cutting or walking met in the same ones.

Moving those three fields out would have cut the circle, but left the methods of `Pass` spread over five files of three stages. So each
stage got a folder and a small context, and `stages.rs` makes them in order.

| Folder | Context | It takes | It gives |
|---|---|---|---|
| `walk` (Scan and Build) | `Stages` | Paths and filters | The root |
| `read` | `Reader` | A `Wanted` file | Its `Entry` |
| `cut` | `Cutter` | Bytes, the old extent and a `Privacy` | An `Extent` |
| `store` | `ParentSnapshot`, `Inventory`, `Outboxes` | Chunks | The parent's nodes |

Scan and Build are still one walk, and call Read in place. Separating them changes the order of reads, which is work on speed.

A real root holds inode numbers and times, so it can't be pinned. The test in `tests/pinned.rs` rebuilds the listing without those. Its
ids were taken before the move, over four nights of a patched file, a growing log, a private file and a file of several sections.
