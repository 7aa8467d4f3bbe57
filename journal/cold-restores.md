# Restores from cold spinning disks

Figures come from a shared 32-core virtual machine with a load average of 100 to 300, and from development builds. Operations and
bytes are exact, and seconds are rough. Unless a table says otherwise, the command is the one below, and the restore is that of a
host with about 100 MB stored, on night 28.

```console
$ TMPDIR=/dev/shm cairn-lab cold FLEET --hosts 3 --megabytes 100 --nights 28 --keep 7 --seed 1 --tools cairn,rustic
```

## The problem

A restore cut the tree into batches of 2 MiB, and merged reads only within a batch and across gaps of 16 KiB. After a month each
batch has chunks in dozens of packs, so the released build took 1,185 operations for the web host where rustic took 494. With a node
down, it also fetched the same shards once for their own bytes and again to rebuild the missing ones.

## Where the chunks wait

| Option | Outcome |
|---|---|
| Read each pack once, and write each chunk wherever it is wanted | Not built. It keeps a draft open for each unfinished file, writes at random to a target that may spin too, and can't serve `dump`. A patch would have to wait somewhere for its bases anyway |
| Keep the tree's order, and hold a window of chunks in memory | Chosen. Everything after the fetch stays as it was, and `dump` uses the same code |
| The same, and spill what lies beyond the window to the target | Not built. It writes bytes twice. At 4+2 a shard is 2 MiB, so once visits are about that long, longer ones only touch more shards |

A backup writes its packs in the order of the tree, so a snapshot is a merge of as many ordered streams as there were nights. A
window of 88 MiB gives each of 28 streams 3 MiB a visit. Packs of other hosts have only a few chunks to give, anywhere in the tree.
For those a visit also takes the *leftovers*: all that is known to be wanted beyond the window, if that is at most 1 MiB.

On one store of the web host, which needs 65 packs:

| Window | Visits | MB read from the disk |
|---|---|---|
| Larger than the host | 65 | 140 |
| 88 MiB, starting once one window is known | 84-87 | 141-149 |
| The same, with leftovers of up to 4 MiB | 84 | 141 |
| 24 MiB, as on two cores | 117 | 158 |

The guess that the leftovers were too small was wrong. The first visits began before anything beyond their window had been located,
so they knew of none. They now wait for two windows.

## Attempts, on the web host

Each row aged a store of its own, and packing and collection changed between them, so differences of a fifth mean little.

| Attempt | Operations | MB read | MB on the wire |
|---|---|---|---|
| Released | 1,185 | 155 | 106 |
| A window, a request for each shard, and advice to the page cache in place of its readahead ("Plan long reads far ahead, and visit each pack with one request a shard") | 383 | 128 | 100 |
| Long stretches read directly into huge pages ("Read long cold stretches round the page cache, and no sooner than needed") | 180 | 137 | 100 |
| The window cut from 96 to 88 MiB | 227-246 | 150 | 100 |
| Two windows known before the first visit | 170-178 | 138-139 | 100 |

The second row asked for 240 stretches of at most 1 MiB, and we expected 240 operations. But the device takes 128 separate pieces of
memory in one, and the page cache's pieces are 4 KiB. Reading 6 MiB of each of four files took 41 operations with advice, 40 with
the kernel's readahead (which read a sixth more), 48 with `O_DIRECT`, and 20 with `O_DIRECT` into huge pages.

That halving is a gain where operations are what is limited. On a bare spinning disk, operations that follow each other cost no seek,
so expect less from it there. None was measured. Direct reads would also make 300 hosts read the same chunks 300 times, so a stretch
that is cached, or is asked for a second time within the minute, goes through the cache.

## Beside the peer

Nights 26 to 28, with one node and one disk. The released build's single runs took 8.3 s and 1,185 operations for the web host, and 7.9 s and
1,125 for the mail host.

| | Cairn: seconds | Operations | MB read | rustic: seconds | Operations | MB read |
|---|---|---|---|---|---|---|
| Web | 1.50, 1.32, 1.36 | 170-178 | 138-139 | 3.63, 3.76, 3.62 | 437-474 | 157-162 |
| Web, one folder | 0.85, 0.48, 0.50 | 68-76 | 43-45 | 1.70, 1.58, 1.98 | 184-244 | 27-31 |
| Mail | 4.19, 3.14, 1.15 | 136-165 | 123-126 | 4.68, 3.24, 3.31 | 375-396 | 187-189 |
| Mail, one folder | 0.58, 0.63, 0.38 | 54-56 | 28 | 1.45, 1.38, 1.10 | 101-158 | 41-47 |
| Databases | 1.34, 0.73, 0.69 | 94-127 | 89-92 | 1.36, 1.48, 1.37 | 139-171 | 70 |

The mail host's two slow runs made hardly more operations than its fast one. The machine was short of memory and cores then, and we didn't find
the cause. The kernel had stalled 900 times to compact memory for huge pages, so direct reads now use their buffers again.
After that change, but also at a load that fell to 35, the mail host took 1.08, 1.09 and 1.14 s to rustic's 3.01, 3.04 and 3.32, and one folder
took 0.34-0.37 s to 0.99.

The database host is mostly patches, and reading their bases makes it fetch 82 MB where rustic reads 70.

The targets were in memory. Cairn waits for a sync and rustic doesn't: with the target on this machine's busy disk, one restore of the
database host took 10.6 s to rustic's 2.0, at 169 operations. We suspect the sync, but didn't trace that run.

## Six nodes at 4+2, the web host

One run each, before the last change to the first visits. Operations are the sum over six disks.

| | Seconds | Operations | MB on the wire | Released: seconds | Operations | MB on the wire |
|---|---|---|---|---|---|---|
| The host | 1.1 | 310 | 101 | 3.9 | 2,950 | 129 |
| One folder | 0.4 | 123 | 8 | 3.0 | 2,587 | 30 |
| The host, with a node down | 1.1 | 426 | 119 | 4.3 | 2,935 | 201 |

A range of a missing shard needs the same range of `k` others. At first that was one request, and each shard's own chunks another,
which made up to seven requests for a sparse pack. Each of the `k` is now asked once, for both.

## The price

One node with a warm cache, and the target on tmpfs, against the build just before these changes. Four alternating runs each.

| | Before: seconds | Processor, client and node | MiB | After: seconds | Processor | MiB |
|---|---|---|---|---|---|---|
| 44,821 source files | 1.0-2.6 | 6.4-7.1 | 72-77 | 1.3-2.2 | 5.7-6.3 | 154-178 |
| Four files of 120 MiB | 0.29-0.40 | 2.2-2.3 | 90-97 | 0.64-0.99 | 2.4 | 185-209 |

Long files no longer take turns, since four at once would give each a quarter of the window. One file takes about 1 GB a second on
tmpfs, and that is now the limit. With the target on ext4, where the sync counts, the times were 1.1-1.5 s before and 1.1-3.3 s after.

Memory is the other price. 60,000 files, of which 3% changed on each of 28 nights, peaked at 212-228 MiB with a window of 96 MiB, and
at 148 MiB on two cores with 40 MiB. That broke the bound of 128 MiB. With 88 and 24 MiB they peak at 213-223 and 116 MiB.

The first version began visits whenever the window had room. A fresh snapshot then held a whole window for nothing, and peaked at 244 MiB.
A visit now begins only when one of the next 16 batches needs it.
