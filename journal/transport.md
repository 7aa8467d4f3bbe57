# Bulk transport: gRPC streams or plain frames

## The problem

Every stored byte crosses the network one and a half times, and every backup is a new process that makes a few dozen
small calls to six nodes. The window is bound by CPU, so the figure that counts is CPU per gigabyte and per call. The
transport must also tell a frozen node from a busy one, and keep Raft from queueing behind shards.

## The two designs

Both implement the same `Network` trait over the same TLS settings, with a second connection for large requests.

- **gRPC streams:** tonic 0.14 with a codec that passes raw bytes, so protobuf costs nothing. Frames of 1 MiB, windows
  of 8 and 32 MiB. It is in the commit "Try gRPC streams beside plain frames, and time both". It has no liveness check or
  memory limit, so its figures flatter it.
- **Plain frames:** an 18-byte header, and calls multiplexed by number. See `docs/reference/formats/wire.md`.

`cairn-lab transport`: both ends in one process with two threads each, over loopback, on a 32-core EPYC machine with a
load average near 90. Three alternating runs, median and range. CPU is of both ends; trust it more than the rates.

| | Plain frames | gRPC |
|---|---|---|
| 1 MiB writes, CPU s per GB | 1.53 (1.47-1.60) | 2.58 (2.21-2.58) |
| 1 MiB writes, GB/s on one connection | 1.08 (0.94-1.09) | 0.78 (0.58-0.79) |
| 1 MiB reads, CPU s per GB | 1.91 (1.80-2.06) | 2.27 (1.86-2.28) |
| 1 MiB reads, GB/s on one connection | 0.70 (0.59-0.71) | 0.70 (0.68-0.72) |
| Small call, CPU µs, 32 at once | 10.4 (9.7-11.6) | 78 (73-85) |
| New connection and one call, CPU ms | 1.19 (0.90-1.35) | 1.78 (1.71-2.08) |
| Small call beside writes, p99 ms | 0.87 (0.78-0.88) | 4.0 (2.3-4.5) |

## The choice

Plain frames ("Keep plain frames, and drop gRPC"). Small calls, which are most of a nightly backup, cost a seventh, and
writes 40% less. The price is about 900 lines of our own, and no ready-made clients in other languages.

## Liveness

The first plan was pings. But back-pressure means that the server stops reading, so a ping waits behind the very
requests that are held back, and a busy node looks frozen. So the server speaks unasked, every 250 ms while it owes an
answer, and an idle connection carries nothing. The caller counts its own wake-ups and not time, or a client that was
itself paused would blame every node.

## What didn't help, and what did

- **Fewer threads on a node, and serving small requests without a task.** A profile of the window put 11% of node CPU in
  futex calls, and I expected most of that back. Node CPU for 400 backups, median of five nights: 2.19 s as it is, 2.22 s
  with 8 workers in place of 32, 2.15 s with 4, 2.20 s serving inline, 2.14 s with both. That is within the spread of
  0.1 s, so neither was kept.
- **Keeping freed buffers.** I took the cipher for the cost of bulk, but it was under a tenth of the profile, and page
  faults more: glibc handed each shard's buffer back to the kernel. With its thresholds raised, writes fell from 1.3-1.7 to
  1.1-1.2 CPU s per GB and reads from 1.7-2.0 to 1.0-1.1 (gRPC: 1.8 and 1.7). On six real nodes, taking in 800 MB cost
  2.7-3.0 CPU s in place of 3.3-3.5, for 32 MB more RAM on each. It was not kept: a nightly backup's shards
  are too small to gain, and on a node with many threads the memory that each arena then holds would count against the
  index's 2 bytes a chunk. A pool of shard buffers could have the gain without that.
- **Remembering the leader.** A client keeps the nodes that it last saw in its cache, leader first, which spares it a
  connection and a redirect: three round trips. This was counted and not timed.

What is left of a node's CPU in the window is flat. Curve arithmetic for handshakes is 11%, and rustls and hashing 7% more.
