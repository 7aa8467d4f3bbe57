# What a small backup costs

Most backups in the window change a few dozen kilobytes, and 300 share 32 cores, so the window's time is
processor time. A profile of a backup of 140 files, five of them changed, showed almost none of it in the work:

| Share | Where |
|---|---|
| about 20% | starting, waking and stopping seven threads, and their arenas |
| 19% | page faults |
| about 10% | `execve` and the dynamic loader (its faults are in the line above too) |
| 7% | `stat` |
| 5% | zstd's match search |

Medians of 40 to 60 alternating runs, on a machine under a load of 70 to 250, so compare only within a group:

| Change | CPU, ms | Page faults | Sleeps |
|---|---|---|---|
| Before | 14.2 | 655 | 49 |
| Small batches sealed in place, smaller zstd tables, the last batch stored after the pass's thread is free | 12.3 | 630 | 48 |
| **And a single-threaded runtime** | **10.3** | 550 | 13 |
| And mimalloc | 11.8 | 783 | 13 |
| And mimalloc with huge pages | 18.6 | 418 | 13 |

| glibc setting | CPU, ms |
|---|---|
| None | 12.2 |
| One arena | 11.3 |
| One arena, a large top pad, with or without huge pages | 11.4-11.6 |

The guess was that a faster allocator would help most. It touches more pages in a process that lives for 10 ms,
and a huge page costs more to clear than the faults that it saves. One arena helps a little, but makes a backup
on 32 cores queue for its lock (391,000 sleeps against 78,000 for the Linux tree).

The walk starts a thread only for each 2 ms of work that it can foresee, or each 200 ms that it has waited, so a
small backup has two threads in all. One thread for all connections caps a client at what one core can encrypt
and send; runs of 2 GiB were too noisy to show a difference.

On a quiet 32-core machine, `cairn-lab window --history 1 --nights 2 --verify-every 20`, 2,000 hosts, one node,
three alternating runs. The nodes changed between these commits too:

| | Window, s | Client CPU, s |
|---|---|---|
| `Baseline:` | 2.19-3.00 | 40.2-49.7 |
| "Let an interrupted backup pack the chunks that it has offered" | 1.52-2.04 | 32.4-39.3 |
| bupstash | 12.8-19.0 | 161-209 |

## Considered, not built

- Walking while the writer opens. It hides a round trip, but saves no processor time, and the walk would have to
  be redone whenever the ledger names another parent.
- Skipping `getdents` for a directory whose ctime is unchanged. That is about 10% of an unchanged walk, and it
  would trust every file system's directory timestamps with whole files.
- Linking statically or at a fixed address. The first changes how names are resolved, and the second gives up
  address randomisation in a program that faces the network, each for a few percent.

## Fewer calls, and no gain

On a host with any share mounted, a backup forked three probes for paths that couldn't lead there. Now only a path with a server, a symlink or `..` on its way is probed. The file cache is opened with fewer reads, and two notes are
overwritten in place, where emptying them first had made ext4 flush them.

A backup of one changed file to six nodes went from 4,050 system calls to 750, and from 32 sleeps to 21. Its processor time didn't move: 14.4 and 15.2 ms before, and 15.2 and 15.1 after, as medians of 41 runs in turn on an
overloaded machine. The later build had other changes too.

It has some 1,350 page faults, twice those of the first release. The loader's relocations cause 300, and loading the cached index at least 115. Building only the chosen command's options gained 0.3 ms, but replaced four commands' summaries, and was undone.
