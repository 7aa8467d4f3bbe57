# Patches for changed regions

## The problem

Updating 2% of a table's rows changes nearly every 64 KiB chunk of the database's files and of its dump. A night of
`cairn-lab cold databases` added about as much as the first backup, in Cairn as in every peer. Smaller chunks don't help: a prototype
with 4 KiB chunks still sent two thirds or more.

## The format

A changed chunk becomes a patch, which is a list of copies from a few bases and the bytes between them. Patch and bases are
ordinary data chunks and children of the file's node, so nodes, collection, repair and `check` didn't change. The row also holds the id
that the content would have had, by which the next backup recognises it without any base.

- A node of its own for each patch would have doubled the chunks. Keeping the patch inside a tree chunk would have made every mark read it.
- The copies are Cairn's own format and not zstd's `--patch-from`, since signatures can write it too. It also doesn't depend on zstd's
  version, so hosts with the same bases and content make the same patch.
- Only a night's *changed* chunks are patched, and a base is never itself rebuilt from a patch. A restore takes one step for a region.

## Cached bases against signatures

This choice was later reversed, once the host's disk had been measured: see [signatures.md](signatures.md).

The host must know the base without reading a spinning disk. It can keep the base, or a hash of each of its blocks. Both were built, on
the same format; the loser is the commit "Try block signatures in place of cached bases".

These are MB sent a night, as the mean of nights 2-28 of `cairn-lab cold databases --hosts 5 --megabytes 12 --seed 1`, from the
`bytes_sent` of each backup. rustic adds as much as Cairn without patches, to within 3%.

| | PostgreSQL files | MariaDB files | `pg_dump` | `mariadb-dump` | Disk image | The dump's cache, of its size |
|---|---|---|---|---|---|---|
| No patches | 10.44 | 7.08 | 4.12 | 3.52 | 1.26 | |
| Signatures, 512-byte blocks | 4.85 | 2.76 | 1.52 | 1.14 | 0.46 | 2.3%, computed |
| Signatures, 128-byte blocks | 3.38 | 1.80 | 1.04 | 0.80 | 0.43 | 9.4%, computed |
| **Cached bases** | 2.68 | 0.61 | 0.73 | 0.24 | 0.41 | 35% |

| Means of nights 15-28, on cold disks | Cached bases | Signatures, 512 bytes |
|---|---|---|
| The window's bytes on the wire, and clients' CPU | 4.9 MB, 1.4 s | 12.2 MB, 2.4 s |
| A restore's reads, and bytes | 51, 13.8 MB | 56, 16.6 MB |
| A collection's reads, and bytes written | 30, 2.7 MB | 29, 3.1 MB |
| The store, with seven dailies | 73 MB | 119 MB |

Cached bases win on all but the host's disk. They have two further merits. A patch is applied and compared before it is sent, where a
signature must trust a 64-bit hash some 10^10 times a night. And the host's copy heals a lost base, for the older snapshots too.

**The price is room, and it limits the gain on large hosts.** A busy database of 200 GB needs 50-70 GB of cache, and the default is a
tenth of the free space. With 10 GB, a sixth of it is patched and a night shrinks by about 14%, where signatures would cover all of it
in 5 GB and save 60% (projected). The mean host is different: it sends 3-4 GB a night, and only chunks that change need a place. A full
cache admits nothing more, as evicting under a cyclic scan would keep nothing. If large databases without spare disk turn out to be
common, signatures for what doesn't fit need no change of format.

## Starting afresh

A patch repeats all changes since its base, so it grows. The mean night is cheapest if a region is stored whole once its patch would
raise that mean. At first each region followed that rule alone, which was a mistake: a file's bases then lay in the packs of twenty
nights, and died one by one. These runs were made before restores planned far ahead.

| Means of nights 15-28 | Window, MB | A restore's reads | Collection, MB written |
|---|---|---|---|
| No patches | 27.8 | 57 | 1.8 |
| Each region by itself | 4.9 | 227 | 13.4 |
| By section; regions with small patches stay out | 5.5 | 86 | 6.8 |
| **By section, all changed regions** | 5.4 | 66 | 6.7 |

So a section starts afresh on one night, once two fifths of its patches are due. For PostgreSQL's files that is every 13 or 14 nights,
and that night costs as much as one without patches.

Letting last night's patch serve as a base, for the new bytes in it, keeps the depth at one and sent 1.93, 0.54, 0.62, 0.20 and 0.39 MB.
But old patches then stay alive in every night's packs, and a restore read 18.4 MB from the disks for 14.1. It was dropped, and [came back](stacked-patches.md) with hourly backups.

## Finding the base

Position alone fails for a dump: every chunk has changed, so no neighbour matches, and one table's growth shifts the rest by more than any
window. The 64 bytes before a cut chose that cut, and mostly survive. The cache keeps their hashes and offsets for each patched file,
and a section that has lost its place finds it again by them.

Two more first guesses were wrong:

- A section dropped the bases that it had looked at in vain. After a large insertion those were the ones that the next section needed.
- Any file with a forerunner was cached, and so new photographs with numbered names were. A file must now resemble its forerunner, by
  an equal chunk, a chunk with its old cuts, or four chunks in a row of about the old lengths. That took one web host's cache from 12.1 to 4.8 MB.

The index isn't asked for the whole chunk before a patch is made. That would double the lookups and stall the reading thread, to save at
most the patch. The cost is that a copy of a patched file is stored whole once.

## The result

`cairn-lab cold databases --hosts 5 --megabytes 40 --timed 7 --seed 1 --link 1000`: means of nights 22-28, with the tools in turn. It was a
development build on an overloaded machine, so the seconds say little.

| | Patches | No patches | rustic |
|---|---|---|---|
| The store's growth a night | 19.5 MB | 96.5 MB | 95.8 MB |
| The window, and its writes | 1.7 s, 76 | 1.7 s, 130 | 3.5 s, 236 |
| Clients' CPU | 3.7 s | 2.9 s | 6.1 s |
| The largest client's peak memory | 86 MiB | 120 MiB | |
| A restore's reads, and bytes | 100, 44.5 MB | 84, 38.0 MB | 65, 34.8 MB |
| A collection's reads, MB written and MB gained | 35, 5.0, 13.7 | 79, 6.7, 90.6 | 305, 1.3, 92.9 |
| The store, with seven dailies | 230 MB | 704 MB | 685 MB |

In that week PostgreSQL's files sent 0.25 of what they did without patches, MariaDB's 0.10, their dumps 0.16 and 0.07, and the disk image
0.34. The image's guest writes whole new pages, so no method has much to find in them; all four that were tried gave 0.30 to 0.37. With 28
dailies of the smaller fleet the store was 164 MB, and restic's 767 MB. A night of `cold web --hosts 3 --megabytes 30` added 3.1 MB, and
rustic's 9.4 MB.
