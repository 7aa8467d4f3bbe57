# Reading a saved file at random

**The problem.** A mount fetched and opened an aligned mebibyte for any read. A cold read of 4 KiB took 2 to 5 ms, and 16 readers got about 1,000 to 1,500 a second. A guest that runs from its backup needs ten times that.

**The floor.** A chunk can only be verified whole. A random offset lies in a chunk of about 80 KB, or of 64 KiB in a guest's disk, so a read costs one round trip and the TLS, decryption and hash of that chunk: about 0.2 ms.

## The design

| Choice | Why |
|---|---|
| The cache holds single chunks and patches, 64 MiB of them | A jump fetches only what it needs, and damage fails only the reads that touch it |
| In an aged section of a guest's disk, a read is cut into slices of chunks, and the chunks are cached | Such a section is one region of 4 MiB with hundreds of chunks. Caching its runs would fetch a chunk again for each run that it has |
| Lists are cached decoded, by their weight | The old reader decoded every node on the path for each read |
| A list's chunks are located together, once it has been used once for each 64 of them | That saves a round trip for each later read. Doing it at the first use would multiply the index's work for a large disk that is read thinly. Places are forgotten after a minute, as collection moves chunks |
| Up to five chunks are opened by the task that fetched them | It saves two switches of threads. A prototype found no gain from this alone, and it wasn't measured apart here |
| A table of 64 streams finds the reads that go in order. Each is read ahead by as much as it has read, up to 8 MiB, and all by 32 MiB | NBD has no open files, and a guest reads several places at once. The old rule, that crossing a mebibyte starts 8 MiB, would make every random read of a mebibyte cost nine |

Keeping the blocks for streams, with a second cache for jumps, was the prototype. It needs two paths that fetch the same pieces, and its stand-in for a boot got 10% slower.

## Figures

| Random reads of 4 KiB | Before | After |
|---|---|---|
| A mount of a new file of 512 MiB, with six nodes on the same four cores, one run: one reader's median and 99th percentile | 1.87 and 3.43 ms | 0.69 and 1.46 ms |
| The same: 16 readers | 1,555 a second, at 1.34 ms of the client's processor each | 9,359, at 0.22 ms |
| An export of a guest's disk of 1 GiB after 168 backups, at 8+3, on four cores of a machine with a load of 80, three runs: one reader | | 0.61 to 0.63 ms, and 10 to 11 |
| The same: 32 reads in flight | | 4,300 to 5,700 a second, at 0.14 to 0.16 ms |

The goal of 15,000 a second is not shown. The client's processor time would allow 25,000 on four idle cores, which is a projection. `cairn-lab image-reads` measures the mount.

## The export

- No Rust library serves structured replies and block status, so the server is ours.
- It listens only on a Unix socket of mode 600. NBD has no login, and on a hosting server even loopback is open to customers.
- The export's name holds the snapshot's id. Otherwise a server that is started again as `latest` would put other bytes beneath a running guest's overlay.
- A connection may have 32 MiB in flight, and all 64 MiB. So one client that stops reading leaves the others half, and it is dropped after a minute.
- `cairn vm restore` writes qcow2 itself, in one pass. `qemu-img convert` from the export would need QEMU, and would read through this reader, which knows nothing of the order of packs.

The manual's steps were run with QEMU 7.2 and libvirt 9.0, including a server that was killed and started again under `reconnect-delay`. The steps with `nbdfuse` were run only as root.
