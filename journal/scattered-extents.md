# Reading a thin disk extent by extent

## The problem

Comparing a guest through `serve-nbd` took over a minute, since each of its 50,000 extents cost a round trip to the nodes. QEMU asks where the next data is, reads that, and asks again.
The reader saw a jump each time, and read nothing ahead.

## Options

| Option | Verdict |
|---|---|
| Count a skipped hole as read, and scale the window by the density so far | Not built. It would fetch gigabytes on entering a dense part of the disk |
| Read ahead whenever a client asks where the data is | Not built. `nbdinfo --map` and `du` want no data |
| **A read continues a run if only holes lie between it and the last. The run is read ahead by pieces of data, and not by offsets** | Built |

A lot has as many pieces as the run has had hops, up to 512 or 4 MiB, and the next is fetched once the reader reaches it. Its lists are read level by level, and its chunks are located and fetched together.
So a reader that jumps at random gets nothing, and one that stops has wasted about what it has read. The mount and the export share it.

## Figures

`qemu-img compare` read a file of 8 GiB with 10,000 lone blocks, from eleven nodes over loopback. The machine was busy, and the builds alternated.

| | Seconds |
|---|---|
| Before | 34.8, 27.7, 27.6 |
| After | 3.1, 4.9, 3.6 |
| `qemu-nbd` on the file itself, one run | 1.0 |

What is left wasn't profiled. A mount wasn't timed. The test `a_thin_disk_that_is_read_extent_by_extent_costs_the_nodes_few_requests` counts the requests for 600 extents.
