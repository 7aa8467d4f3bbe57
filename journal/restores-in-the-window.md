# Customers' restores during the window

## The problem

[On many machines](where-the-windows-time-goes.md#the-third-run), a restore that began with the window took 13 s for a tiny account and 27 s for a guest of 0.5 GB. With 0.6.0 they took 1.1 and 4.0 s.

## Where the time went

The transport now logs each answered call at the level `trace`. On one machine, real nodes ran beside hosts that uploaded without end, either on modelled disks or behind a token bucket.
A probe on an idle machine of its own also logged its calls during a window on 86 machines.

| Cause | Evidence |
|---|---|
| **A restore on two cores asked for one pack at a time.** Its window of 24 MiB is halved while it spools | Each pack's reads began only when the last pack's had ended |
| **A read waits for the disk's flush,** which nothing can overtake. A pack comes at the pace of the slowest of eight disks | On 86 machines most shards took under 0.15 s, and a pack's slowest 0.2 to 0.6 s. That is 20 MB a second, or the guest's 27 s |
| **An account took about 50 round trips in a row:** a question and a read for each level, and a second walk after the one that counts its files. `latest` walked the path a third time | 100 calls came before the first byte of content |
| **Each node that it hadn't called yet cost a handshake,** and another for large replies | Behind a full link, a read from a new node took four times as long as a question |
| **The leader was also an index server, and answered everything late** | Its calls took a mean of 0.5 s and up to 4.6 s, so it set the pace of a quarter of the questions, and of every wide one |
| **A tree on a lost disk is rebuilt from parity,** which has no copy on the SSD | Such reads of 160 bytes took 0.7 to 3.7 s, for one level after another |

## Wrong guesses

- **The nodes' memory budget, and their threads.** With the disks saturated, questions and reads of trees took under 5 ms.
- **The host's link and its syncs.** The idle machine's probe was as slow as the busy hosts' restores.
- **A queue in the nodes' links.** It is easily made: BBR keeps four packets of each connection in flight, so ten hosts filled a link of 400 Mbit with a second's worth of packets of 60 kB. But on the 86 machines most nodes answered within 20 ms.

## The changes

1. **A long read borrows the process's spare memory,** as a backup does. Each visit that it has waited for, and that took between 0.1 and 4 s, lends it twice that visit's bytes. The upper bound keeps a slow link's queue short.
2. **A restore keeps the trees that it has read,** from the search for `latest` on.
3. **It fetches the end of each pack in which it meets a tree,** up to 1.25 MiB of each and 4 MiB in all. The header there names the neighbours, so the next levels need neither a question nor a read. It never waits for an end.
4. **It connects to all nodes as it begins,** if they are at most 48, and to the likely leaders while it asks the first.
5. **It asks the second index server after 50 ms.**
6. **An index server lets eight lookups for each core read its tables at once.** Each took threads of its own, which crowded out every other request. A restore's questions don't wait among them.

The second, third and fifth end once it has read 2 MiB of trees. So a mass restore neither doubles the index's load nor keeps that memory.

| Rejected on paper | Why |
|---|---|
| Have a node follow the path, or locate and read in one request | Listings are encrypted, and the node's own calls would wait for the same busy nodes |
| Tell nodes to read ahead | It needs no memory on the host, but hides only the disk's delay, and a mass restore would push its own pages out of the nodes' caches |
| Short syncs while a restore runs | One always runs in a large fleet, and [long syncs](long-syncs.md) are what lets the disks keep up |
| Copy the parity of trees to the SSD | It takes three eighths more room there. With the ends, a pack now costs one wait and not one for each level |

## Figures

The machine's load was 60 to 240 on 32 cores, and the cluster and its hosts shared five of them. Restores had two cores and an empty cache, and each was compared. Old and new alternated.
The new code is a development build, and the old an optimised one unless a row says otherwise. **These aren't the many machines, and 0.6.0 wasn't timed here.**

| Seconds | Before | After |
|---|---|---|
| An image with 180 MB of data; six modelled disks at an eighth of their speed, and ten hosts uploading | 36.1; 40.3; 39.3 | 13.9; 12.8; 10.4 |
| An account of 5,000 tiny files there, which waits for one flush | 1.8; 1.5; 1.4 | 1.5; 1.8; 2.0 |
| That account on 20 nodes, behind 300 Mbit that six hosts fill; one build with the changes off and on | 13.6; 13.3 | 6.0; 6.1 |
| The same against the old build, without the fifth change | 25.7 | 8.5 |
| An aged image of 1 GB on twelve nodes, where two thirds of the reads wait up to 0.32 s | 38.7; 39.6 | 10.0; 9.5 |
| The same on five cores; one build | 15.1 | 9.1 |
| An aged account of 1 GB in 20,000 files there | 45.3; 43.0 | 10.7 |

The images' gain is nearly all the first change's. The second to fifth were measured only together: `latest` with a path of 26 levels takes 1 question and 2 reads, where it took 58 of each.
Once under way, the gigabyte came at about 140 MB a second. That projects to 36 s for 5 GB, and to just under five minutes for 40 GB that don't compress.

**A loan costs about twice its size,** and has since been [halved](bugs/speed-work-passed-its-limits.md). The image's peak rose from 116 to 237 MiB on two cores, and from 199 to 249 on five, in a build whose own pages take about 25 MiB more than a release's.
We guess that the arena keeps the replies' buffers while the heap keeps the chunks' copies. Under a limit, a process lends only half of what it can spare.

A node on two cores had 600 lookups of 200 ids under way (`cairn-lab index load`), while `cairn ls` logged its calls. Each row is three runs, and the first is six.

| Lookups that read at once, for each core | A question of a restore's, mean ms | Thousands of ids a second, for one of four clients |
|---|---|---|
| No bound | 44-106 | 169-189 |
| 2 | 2-7 | 129-153 |
| **8** | 7-33 | 167-199 |

## What stands in the way

- **The leader.** A restore by id asks it three times in a row, and one of `latest` eight times.
- **A small restore waits for one flush** of the slowest disk that holds its content. 0.6.0's restores began before its hosts had anything to upload.
- **Trees that collection has moved** lie in packs whose shards a host may not read. It gets no ends of those, and each level takes a refused read as well.
