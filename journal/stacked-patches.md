# Patches that build on earlier patches

## The problem

Each patch repeated all changes since its base. Over 22 nights a table stored three times its rewritten pages, and with hourly backups five times. The floor is the new pages, compressed.

There were three causes, of which only the first had been suspected:

1. The patches grew.
2. A lone change rewrote a leaf of about 47 regions, and the node above it. That is several times its patch, and an hourly backup has little but lone changes.
3. About one rewritten page in four makes or removes a cut. The regions then drift against their bases, and each needs two.

## The options

| Option | Verdict |
|---|---|
| [Layers](image-layers.md), as for images | Not built. They store whole blocks of 4 KiB. [The model](signatures.md) had whole pages at 2.3 to 2.5 times the bytes of patches on real databases, which change a row and not a page. Each table would be stored once more to convert it, deleted rows would have no time limit, and dumps need patches anyway |
| A chain of patches, each applied to the last | Not built. It needs a new format, and a restore's work would grow with the chain |
| **An earlier patch's chunk as a base** | Built. The format has always allowed four bases, and any data chunk can be one, so 0.4.0 restores these |
| A leaf as its difference from an older one | Not built. It needs a new format, and the old leaf would keep dead patches alive |
| **Short nodes in sections with patches** | Built. Readers take any shape |
| **A region that is overwritten in place keeps its end** | Built |

The first of the three was [once dropped](patches.md#starting-afresh), since restores read more. They still do; see below. The last was [once refused](reread-cpu.md), since two hosts would cut equal files differently.
But it applies only to a region that is about to become a patch, which no other host shares anyway.

The host signs the literals of a patch, if they are over a 32nd of the region. The blocks begin where the literals do, since a misaligned run would lose a block. A patch serves as a base while half of its literals are in use.
A region is stored whole once its patches together would be longer than it, so a restore reads at most twice the region. An older build would misread such a signature, so it is sealed with another nonce, and doesn't open there.
With 0.4.0 and this build taking turns on one cache and a cluster of 0.4.0, all 14 snapshots restored exactly with 0.4.0.

## What each change gains

A file of 64 MiB, of which 2% of the 8 KiB pages are rewritten each night. The figures are new bytes before compression, trees included, over the rewritten ones, from one run each.

| | Night 10 | Night 22 | Night 40 | Mean of 40 |
|---|---|---|---|---|
| Before | 2.8 | 4.2 | 4.1 | 3.70 |
| Earlier patches as bases, and short nodes | 1.3 | 1.7 | 2.3 | 1.69 |
| Ends kept too | 1.1 | 1.4 | 2.1 | 1.47 |

Short nodes lose on such a night, on which most leaves change: the trees of night 40 took 271 kB, for 185. They are for hourly backups, and weren't measured apart there.

`cairn-lab data-paths --parts table`, with both builds in turn, on a machine with a load of three times its cores. Growth is over the pages, each compressed by itself, and includes the trees, the index and the ledger.

| | Before | After |
|---|---|---|
| 22 nights of 256 MiB: growth | 2.91 | 1.60 |
| Processor seconds a GB, with a floor of 0.23 | 1.91 (1.48-2.46) | 1.31 (1.06-1.76) |
| The same of its restore | 4.86 (4.71-5.05) | 4.57 (4.37-4.57) |
| 360 hours of 64 MiB (`--rounds 360 --percent 0.083`): growth | 5.25 | 2.41 |
| Processor seconds a GB, with a floor of 0.17 | 0.66 (0.54-1.14) | 0.66 (0.56-1.10) |

After 60 thinned days of hourly backups, a store of tables was 1.25 times the ideal, for 1.53 (`hours --days 60 --servers 2 --files 100 --update-files 1 --table-mib 32 --hypervisors 0 --nodes 3`, one run each).
That benchmark's days don't move the clock, so it leaves out the renewal after 53 days. Images alone were at 1.72, and nothing here changes them.

**The processor's time misses its goal of three floors,** at 5.7 for a night and 4 for an hour. The rehearsal now compares a patch's pieces with the content, and no longer fills stand-ins with noise, which was 3% of the time before their copies.
A changed chunk is still named twice and signed twice, once of each as a guard against faulty memory.

## What it costs

Patches live longer, so a restore visits more packs, and collection copies more. These are means of nights 22 to 28 of `cairn-lab cold databases --hosts 5 --megabytes 12 --timed 7 --seed 1`, from one run.
It has real databases in which most pages change each night, which gain the least.

| | Before | After |
|---|---|---|
| A night's MB on the wire | 9.7 | 8.9 |
| The store with seven dailies, MB | 120 | 111 |
| A restore's reads, and MB read | 27; 15.1 | 43; 21.2 |
| A collection's reads, and MB written | 32; 1.1 | 45; 1.7 |

It was kept, since each table is backed up 24 times a day and seldom restored. The seeks of a large table's restore after 60 days of hourly backups weren't measured.

A night with long patches now adds their signatures to its sheets, where it wrote none. So the log is compacted at two and a half times its live bytes, in place of three.
