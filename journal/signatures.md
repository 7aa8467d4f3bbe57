# Signatures in place of cached bases

## The problem

[Patches](patches.md) were made against local copies of their bases, a file for each. That won on bytes, but nobody had timed it on
the host's disk. On a modelled spinning disk the bases took 13 s of a night's 40. They also needed a third of a database's size, and
began only with a file's second change, so a 2 TB database and a software upgrade gained nothing.

## What prototypes and a model had shown

These figures aren't from this code. Disk times are for each GB of a quiet database, whose floor is 5.05 s.

| Design | Seconds | Bytes over restic's: quiet; dense PostgreSQL | Verdict |
|---|---|---|---|
| No patches | 5.05 | 0.43; 1.01 | |
| Bases in a perfect log, all read; or only the changed ones | 6.7; 7.1 | 0.06; 0.23 | 3 s of a whole night's disk to save 0.2 s of link |
| Bases fetched from the nodes | | the same | Nine hours of the nodes' seeks |
| Hashes of 8 KiB pages, not rolling | 5.1 | 0.20; 0.82 | Dumps gain nothing, and PostgreSQL moves rows within a page |
| Rolling, 512 bytes | 5.3 | 0.11; 0.48 | |
| **Rolling, 128 bytes, read in order** | 5.7 | 0.08; 0.35 | Built |
| The same, rewritten nightly; read a section at a time; read on demand | 6.1; 6.6; 9.5 | the same | These shaped the log |
| The same, with bases for hot chunks | 5.9 | 0.06; 0.24 | Two mechanisms, for dense loads alone |
| Fine hashes only once a chunk has changed | | 1.05-1.18 times the bytes | The cache still grew to 7-8% |

## The design, and what was weighed

**A sheet for each section.** An index of chunks would take 500 MB for a 2 TB file. One of sections takes 3 MB, and a section's id is
already in the parent's tree.

**Sheets stay in their places.** Appending each night's sheets writes 9% of the database and needs twice the room. Appending only the new
entries leaves a section's signatures in up to 53 places. So a section that changes in place takes over its predecessor's slot, and is
rewritten from the first entry that differs. A night of patches alone writes no sheet. That is safe only because each entry is sealed with
its chunk's id, so any torn write just fails to open. Content that shifts across sections is appended, since a neighbour may still need the
old sheet, and a later backup sweeps against its parent. A slot answers to its former id too, in case the snapshot is never committed.

**Blocks double without the files.** A first backup can't know how many large files are to come. The hash of a doubled block is therefore a
hash of its halves' hashes, and the filter is a polynomial, so a full log is coarsened in place from its own bytes. A round frees a quarter
of the room. At first a sheet that had been begun before a round was stored as fine as it was. That set off further rounds, and a cache
smaller than one sheet took nothing: with 750 kB for 100 MB the first change sent 2.99 MB, and now 0.54.

**16 bits of filter and 80 of hash,** where the model had 32 and 64. With 64 bits the bound needs a filter that is sound for any data, and
even then one comparison for each changed block would give 3 x 10^-5 a year. With 80 it needs only a count, which the search enforces: one
failed comparison for each 64 bytes. 2,000 hosts x 100 GB x 365 nights / 64 is 1.14 x 10^15, and over 2^80 that is 9.4 x 10^-10, even if every
byte changes every night. A doubled block has a chance of 2^-80 for each level, and a failure spends that much more of the count. The weak
filter lets 1-2% of offsets through, so a block far from the expected one also needs the next block's filter to fit. The bound says nothing
of faulty memory, which the trial of each patch used to catch. Restores and `check --read-data` now name each patched region's bytes.

The hash is multiply-shift, in safe Rust. BLAKE3 would need two compressions for each block, one block at a time.

**Sizes in place of stored sizes.** The rule for starting afresh compared compressed sizes, and so compressed each patch twice. It now counts
bytes that aren't zero.

## Bytes

MB sent a night, as the mean of nights 1-56, beside restic's `data_added_packed`. The last night was restored and compared.
The bases are commit 2d315ee in the first table, and 4fe0ff6 in the second.

`cairn-lab cold databases --hosts 5 --megabytes 12 --nights 56 --seed 1`, which changes 2% of all rows, and so most pages:

| | PostgreSQL files | MariaDB files | `pg_dump` | `mariadb-dump` | Disk image | All | Night 1 | Store, seven dailies |
|---|---|---|---|---|---|---|---|---|
| restic | 10.03 | 6.94 | 3.76 | 3.32 | 4.36 | 28.4 | 24.7 | 230 |
| Cached bases | 2.71 | 0.85 | 0.90 | 0.42 | 0.51 | 5.4 | 23.6 | 95 |
| Signatures, two runs | 3.96, 3.83 | 2.02, 1.98 | 1.22, 1.16 | 0.89, 0.88 | 0.55, 0.57 | 8.6, 8.4 | 2.7 | 126, 132 |
| Over restic's | 0.39 | 0.29 | 0.32 | 0.27 | 0.13 | 0.30 | 0.11 | 0.56 |

`cairn-lab night --files 0 --large-megabytes 100 --history 56 --nights cold --seed 1`, whose generated tables change in 2% of their pages.
`CAIRN_BASE_CACHE` set the room:

| | restic | No patches | Bases | Ample room | 5.2 MB | 2.53 MB | 750 kB | 260 kB |
|---|---|---|---|---|---|---|---|---|
| Night 1 | 23.4 | 3.26 | 3.57 | 0.29 | 0.30 | 0.35 | 0.54 | 1.07 |
| Mean | 24.7 | 3.66 | 0.70 | 0.71 | 0.82 | 1.05 | 1.55 | 2.01 |

No real database with a quiet load was run.

## The host's disk

Medians of three cold nights after eight others, on the modelled disk, with the tools in turn. The bases are commit 4fe0ff6, which reads
large files in the same way.

| `cairn-lab night --files 0 --history 8 --seed 1` | Head, s | Seeks | MB read | MB written | Growth, MB |
|---|---|---|---|---|---|
| `--large-megabytes 600`: floor | 3.4 | 81 | 611 | | |
| No patches | 4.0 | 91 | 613 | 0.8 | 22.4 |
| Cached bases | 11.1 | 816 | 661 | 5.5 | 2.6 |
| **Signatures** | 4.5 | 148 | 693 | 6.1 | 4.3 |
| Signatures in 2.5% | 4.1 | 123 | 626 | 1.8 | 5.5 |
| restic | 4.7 | 237 | 612 | 0.2 | 146.7 |
| `--large databases --large-megabytes 200`: floor | 1.4 | 84 | 215 | | |
| Cached bases | 7.7 | 652 | 292 | 4.3 | 9.4 |
| **Signatures** | 2.2 | 129 | 243 | 6.1 | 18.0 |
| restic | 2.7 | 161 | 216 | 0.2 | 75.5 |

**The base cache was deleted.** It sends 0.6 of the bytes under dense loads and the same over 56 quiet nights, but takes 2.5 to 3.5 times the
disk's time, which binds the window. It is in the history up to aa34a30.

Signatures still cost a spinning disk 0.8 s a GB, to save 0.25 s of a gigabit link and four fifths of what is stored. Blocks of 512 bytes cost
next to no time, and half as many bytes again. They aren't the default, because the model puts dense loads at 0.48 of restic's bytes with
them. Coarsening only the sections that prove quiet might get both, and wasn't tried.

## What else it costs

- A first backup signs everything: 0.4 s of processor a GB, on top of 1.9 for random bytes and 5 for text, and writes of 9.6%. Photographs
  and archives are signed too, though they never gain, and they share the room with the databases.
- Each thread held its section's 3 MB, and a first backup peaked at 214 MB for 154 on 32 cores. The entries now wait in a nameless file, and it peaks at 162 for 157.
- The host can no longer heal a lost base for older snapshots.
- Patches are larger, so a restore of the dense PostgreSQL host read 18 MB for 15.

## Software upgrades: a miss

Ten Debian 12 packages (libc, OpenSSL, Python, Perl, systemd, BIND, PHP, MariaDB, PostgreSQL and Apache; 160 MB), from the release's version to
the security archive's:

| | restic | No patches | Bases | **Files from 512 KiB** | From 128 KiB | From 32 KiB | From 8 KiB |
|---|---|---|---|---|---|---|---|
| MB sent | 53.5 | 51.2 | 50.7 | 45.7 | 44.4 | 40.4 | 35.3 |

That is 0.86 of restic's bytes, where the aim was 0.5. A program that is linked anew changes an address every few dozen bytes: in samples, only
20-40% of the 128-byte blocks of the largest ones occurred anywhere in the old file. Smaller files gain more, but each would cost a place in
the index and a seek on the night that it changes, to save a few kilobytes. So the limit stays.
