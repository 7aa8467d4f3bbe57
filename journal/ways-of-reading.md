# The ways of reading

Each way of reading a snapshot was timed, to mend the worst first. These are the host's processor seconds a GB on two cores, from one node, as medians of three runs in turn.
The machine's load was over 100, and the new build lacks link-time optimisation. That may explain differences of a tenth, and the ranges were about as wide.

| | Random bytes, 0.42 GB: 0.6.0 | Now | 8,000 headers, 0.12 GB: 0.6.0 | Now |
|---|---|---|---|---|
| `restore` | 3.2 | 3.7 | 6.7 | 7.1 |
| `dump` | 3.3 | 3.5 | 5.3 | 5.8 |
| A download from the console | 3.1 | 3.1 | 5.9 | 6.4 |
| A restore from a mirror in a folder | 2.7 | 2.5 | 6.7 | 6.3 |
| `serve-nbd`, read by `nbdcopy` | 3.7 | 4.7 (3.2-6.1) | | |
| `mount`, read by `tar` | 3.2 | 3.2 | **51** (38-58) | **20** (18-21) |
| The node's, for that mount | 2.2 | 2.6 | 36 | 11 |

## Small files in a mount

That was the worst by far. Each file cost a question to the index, a read from a node, and three calls from the kernel that each woke another thread. Three changes were measured together, and cut the wall time from 231 to 74 s a GB.

- A small file that nobody has fetched brings those after it in its listing, and the folders among them. Each file that is read earns three times its size for that, so a reader that jumps wastes little.
- The kernel opens and closes files without asking.
- What is cached is answered on the thread that took the call.

It is still three times a `dump`. Each file needs at least one call from the kernel, and the first file of most folders still waits.

## Large files

A restore now opens and writes 256 KiB at a time, in place of 2 MiB, so that its buffers stay in the core's cache. In five runs each it took 3.2 (3.1-3.4) against 3.4 (3.0-3.5), which is within the spread. Over a changed file, with the sampling of old files, it took 4.0 against 4.3.

In the profile of a restore of random bytes before that, the two decryptions took 11%, copies in the program 10%, hashing 6% and zeroing buffers 5%. About half is the kernel's, for the socket and the page cache.
We guess that most of those copies are the TLS library's. The goal of 1.8 s a GB is missed.
