# Garbage on spinning disks

## The problem

On cold disks a night's collection was slower than rustic's, and copied 1.9 bytes for each that it gained. After a restart its mark
read every tree and segment from the disks.

Figures are from `cairn-lab cold FLEET --hosts 5 --megabytes 30 --nights 28 --seed 1`, with seven nights kept, on one node with one disk.
That is a third of the benchmark's host size, in the dev profile, at a load average of 100 to 300. Each is one run. "Copied for each
gained" sums `cairn gc --json` over the last 14 nights. Repeats of it differ by about 15%, since threads fill packs in another order.

## Metadata from the SSD

| Option | Outcome |
|---|---|
| Keep the remembered child lists across restarts | Not built. The night's new trees and the joins' segments would still be read from the disks, and restores gain nothing |
| A kind of object for tree packs, in the shard's header | Not built. It changes a frozen format, misses the trees of 0.1.0, and gives each tiny backup a second pack |
| The writer says where a pack's trees begin, and the node copies the shard from there on | Chosen: "Keep metadata on the SSD, and pack data by its expected life" |

A copy keeps the writer's checksums, which name the object, the slot and the block. So it needs no sync, no catalog and no format: a
torn file is a miss. The writer's word is not stored, so a rebuilt shard gets its copy when a mark first reads it. Nothing is evicted to
admit a copy, because a mark reads everything in turn, and any rule of recency would then miss every time.

We had hoped to remove the remembered lists. They stay, since they save processor time and not seeks: a mark that reads every tree does
0.8 to 1.0 million chunks a second per core, against 2.4 from the lists (see [collection.md](collection.md)).

Projected for 400 TB: 6 billion chunks at about 70 bytes in trees, and 2 billion entries at 60, are 0.55 TB. We allow as much again and a
little more for older snapshots, and 0.3 TB for segments. That is 1.5 TB, with no parity. The copies count in the stored sizes below.

## Mixed or apart

| Copied for each gained, at 8% of waste | Web | Mail | Databases |
|---|---|---|---|
| A night's data mixed in its packs, as in 0.1.0 | 2.73 | 4.77 | 0.91 |
| A backup packs small files, large files, patches and trees apart | 2.73 | 4.14 | 0.66 |
| And a round packs apart what only older snapshots need | 1.51 | 3.66 | 0.45 |
| And victims go sparsest first, without their age and seek | **1.33** | **3.18** | **0.36** |

The stores were within 4% of each other in size. The first row's restores took 176, 133 and 160 reads, and the last row's 155, 119 and 107.

- **Packing apart in the backup did less than we expected.** Before patches, it took the web fleet from 0.65 to 0.34, because a whole
  dump died each night. With patches little is left of that, and most garbage is small files that die at random in old packs.
- **Garbage is known before it exists.** A chunk that the newest snapshot has dropped dies when the last older one expires. Copied along
  with the rest, such chunks spoil a new pack from its first night; apart, they give it a clean week. Marking the newest snapshots first finds
  them for nothing. It helps most where a pack is copied about as often as snapshots expire.
- **Age and seeks made the choice worse.** "Choose victims by gain, age and seeks, and read each in one go" ranked by waste times age, over
  live bytes plus a megabyte, as log-structured file systems do. It was meant to let young packs finish dying. It copied more on every
  fleet and read no less, and with the seek but no age the figures were 1.62, 3.30 and 0.66. Our guess is that under one limit for all waste,
  sparing a sparse pack forces a dense one to be copied. "Rank victims by their live share alone" replaced it.

## How much waste to leave

Between 5% and the upper limit, a round copies no more than it gains. With that limit at 15%, the third row became 1.08, 2.03 and 0.48.
Those stores were no larger on night 28, but a store's size varied by 4% from run to run.

Where chunks die at random, a pack is copied at about twice the mean waste. So one byte for each gained needs waste of a quarter to a third,
and the mail store would then be larger than restic's. The two goals can't both hold there, and we kept the size. At 8% the sixty simulated nights
reached 1.145 times live data against their limit of 1.15, so the limit is 7%.

## The result

Nights 26 to 28, with `--timed 3`: the median, and the range of the seconds. 0.1.0 and restic ran beside the build with 8%, a few minutes
before this build and rustic. The machine's load makes the seconds rough: one night of that earlier build took 3.5 s for 47 reads.

| Fleet | Tool | Seconds | Reads | Writes | MB copied a night | For each gained | Stored, MB |
|---|---|---|---|---|---|---|---|
| Web | Cairn | 0.90 (0.60-1.25) | 46 | 66 | 5.4 | 1.36 | 151 |
| | 0.1.0 | 3.03 (2.64-3.33) | 318 | 66 | 12.3 | 0.68 | 238 |
| | rustic | 3.25 (3.17-3.68) | 358 | 86 | | | 222 |
| | restic | 5.38 (5.32-11.88) | 351 | 78 | | | 217 |
| Mail | Cairn | 1.38 (0.76-1.39) | 42 | 64 | 5.9 | 3.16 | 173 |
| | 0.1.0 | 5.34 (5.28-5.49) | 636 | 120 | 13.9 | 5.33 | 167 |
| | rustic | 2.90 (2.89-5.89) | 304 | 75 | | | 193 |
| | restic | 7.84 (5.96-15.88) | 350 | 76 | | | 199 |
| Databases | Cairn | 0.56 (0.45-0.81) | 40 | 56 | 1.0 | 0.10 | 186 |
| | 0.1.0 | 1.58 (1.57-1.82) | 229 | 58 | 1.6 | 0.02 | 533 |
| | rustic | 3.07 (2.61-3.10) | 343 | 81 | | | 512 |
| | restic | 4.68 (3.29-6.12) | 287 | 58 | | | 530 |

One byte copied for each gained is met only for databases, and their fall from 0.36 came with changes outside collection.
The web fleet copies under half of what it did, but its ratio is worse than 0.1.0's: patches removed the dumps that were its easy gain.
Mail is stored 4% larger than by 0.1.0, with more waste and the copies on the SSD.

## Forged survivors

The assessment of a loss takes any offered copy of a data chunk for a survivor. If that copy is forged and no check has rejected it yet,
the snapshot passes for whole. We left this. A node can't tell a forgery from another compression. A rule by length is evaded by padding, and one
by age fails once the forgery has been copied forward. Either would also call honest snapshots damaged that no backup would then heal.

## A round's end was known only to its leader

A change to the shelf shifted the draws of the test that kills a node every five seconds, and it ran out of time. Its round had ended, but
the leader died, or a job of the cluster's own did the last step, before the caller heard of it. The next leader knew nothing of the
caller's ticket, and began a second round. Other seeds reported no packs retired after retiring 3,000. The members now keep how the
last round ended, so whichever of them leads next can answer, and a round counts its own retirements in its bookmarks.
