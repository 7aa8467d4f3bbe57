# Compressing small files together, or with a dictionary

Each file is compressed alone and costs about 180 bytes beside that. Two cures were measured with the real compressor, on the files of
257 bytes to 64 KiB, after removing duplicates. The program is in "Try short leaves where a folder changes, and measure other ways to
shrink trees and small files".

- **Bundles:** neighbours in name order, joined up to a file whose hash says so, 5 to 11 files on average.
- **A dictionary** of 110 KiB, trained by `zstd --train` on up to 8,000 files of Debian's Python, Perl, documentation and kernel headers.
  That flatters `/usr/share` and `/usr/include`, which hold some of them.

| MB | Larger files | Small, alone | At level 5 | At level 9 | Dictionary | Bundles |
|---|---|---|---|---|---|---|
| The cargo registry's sources | 63.4 | 74.9 | 71.8 | 70.0 | 72.5 | 66.7 |
| `/usr/share` | 188.4 | 97.0 | 95.7 | 95.1 | 95.2 | 87.6 |
| `/usr/include` | 7.4 | 14.0 | 13.4 | 13.2 | 12.6 | 12.2 |
| `/usr/lib/python3` | 4.5 | 10.5 | 10.1 | 10.0 | 10.0 | 9.4 |
| A generated web host | 65.8 | 12.6 | 12.5 | 12.3 | 13.0 | 9.3 |
| A generated mail host | 52.8 | 26.3 | 25.9 | 25.6 | 26.8 | 20.0 |

Neither was adopted.

The dictionary saves 1.7% of a tree that it wasn't trained on, less than level 5 does, and makes the generated hosts larger. It would be
part of the format for ever.

Bundles save 3-8% of a whole tree, once. After that a bundle is the unit of change and of sharing: one edited file stores
its neighbours again, a host that lacks one file of a package shares none of that bundle, and a renamed message can't be found by its id.
A mail host deletes 1.5% of its messages a night, which touches 9% of its bundles. Storing those again would be four times the night's new mail, and
leaving them would keep deleted mail for as long as any neighbour lives. Those costs were calculated, not run.

## Against restic

`cairn-lab single TREE --tools cairn,restic`, one run each on 32 cores. Cairn's figure is all that its node holds after an unchanged second backup.

| Stored, MB | Cairn | restic |
|---|---|---|
| The cargo registry's sources, 758 MB | 132.0 | 134.4 |
| `/usr/share`, 789 MB | 258.8 | 254.5 |
| The same with uploads limited to 20 MB/s, so that large files get level 5 too; one backup | 255.2 | |
| The mail fleet after 28 nights (`renames.md`) | 130 | 153 |

So `/usr/share` misses "never more than restic" by 0.3-1.7%. Two thirds of its stored bytes are in larger files, where restic's chunks of 1 MiB give
the compressor more to work with.
