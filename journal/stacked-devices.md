# The record of writes on LVM, RAID and dm-crypt

## The problem

The [record](changed-extents.md) refused stacked devices, which is where servers keep their databases. A changed page cost its whole file.

## Which event

A prototype compared each source with the top device's bytes, on ten stacks under Linux 6.1 and 6.12.

| Source | Result |
|---|---|
| `block_bio_complete`, our earlier guess | Of a split write it names only the last piece. It missed up to 91% of the changed blocks, but none on a linear volume |
| The disks below, mapped upwards | Needs a map for each target, and has none for thin volumes or degraded parity |
| A kept snapshot, or dm-era | Outlasts a power cut, for three to four times the host's flushes |
| **`block_bio_queue` on the top device** | Names every write, and equals the device's own count. But it comes before the write lands |

## When a write has landed

Recording a write when it is queued is wrong: it may wait, a backup takes its mark and reads the old bytes, and then it lands unrecorded.
Answering only while the device is idle would be exact, but would read whole files just when a disk is busiest. So a write is *open* until a completion
with its last sector comes. It is recorded before each answer, and again when it is closed.

- RAID reports each piece of a split write. A piece can end where another, overlapping write ends, and would close that too early. So a completion inside a longer
  open write closes nothing. What stays open is closed after two moments in which the device is idle and its count is right.
- A record begins only at an idle moment, since a write from before the trace has no event. The service looks for one twice a second.
- Before Linux 6.3 the count rises when a write is taken up, and since then when it ends. The check accepts a count with none of the open writes, or one with all of them if
  the kernel is old or the device idle. Only 6.1 was run.
- The event's line ends with the writer's name, which may hold a line break. Such scraps are too short to be a line of the kernel's, and are passed over.

## Snapshots

A snapshot of LVM has its origin's addresses. The mark is taken before `lvcreate`, the extents are listed in the snapshot, and the question is about the origin.
A mark at the first read would lose the writes between the snapshot and that read.

## Tests

A model in `watch/open_writes.rs` draws overlapping, split writes whose pieces land in any order between backups. In the guest, `dm-delay` holds three overlapping writes
across backups, and lets their halves land one at a time.
The model fails without the rule for pieces, and without the recording of a write when it is closed.

## Figures

`cargo test -p cairn --test guest measure_a_table -- --ignored --nocapture`: a table of 64 MiB of random bytes on ext4, LVM and RAID 1, with 82 writes of 16 KiB, in the guest.
There was one run of each, and every restore was compared.

| Share of the table that is read | 0.4.0 | Now |
|---|---|---|
| Skewed changes, live | 100% | 13.0% |
| Skewed changes, from a snapshot | 100% | 11.4% |
| Even changes, live | 100% | 20.7% |
| The next backup, with no change | 0 | 100% |

The goal is an eighth, so skewed changes are at its edge, as on a plain disk, and even ones miss it. A changed page costs its whole chunk, and the 28th that is checked adds three to six points.
The last row is the check of a file that has come to rest. Spot checks could replace it, but that would weaken its bound of 27 backups. What the two events cost the host's own writes wasn't timed, since emulation would say nothing of that.
