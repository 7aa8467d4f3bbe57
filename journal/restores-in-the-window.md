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

The second, third and fifth end once it has read 2 MiB of trees. So a mass restore neither doubles the index's load nor keeps that memory.

| Rejected on paper | Why |
|---|---|
| Have a node follow the path, or locate and read in one request | Listings are encrypted, and the node's own calls would wait for the same busy nodes |
| Tell nodes to read ahead | It needs no memory on the host, but hides only the disk's delay, and a mass restore would push its own pages out of the nodes' caches |
| Short syncs while a restore runs | One always runs in a large fleet, and [long syncs](long-syncs.md) are what lets the disks keep up |
| Copy the parity of trees to the SSD | It takes three eighths more room there. With the ends, a pack now costs one wait and not one for each level |
