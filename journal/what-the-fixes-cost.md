# What the fixes of 0.4.0 cost

A host's night, its restore and a push to a folder are about as fast as in 0.3.0. **Hundreds of backups at once on one machine take four times as long, and a small
fleet's night 1.7 times.**

## Method

Release builds of 0.3.0 (`ca3f189`) and of `a9156370` took turns, three runs each, on an otherwise idle machine with 32 cores of an AMD EPYC. Later fixes aren't included.
Figures are medians, with the least and the most. The commands are those of `cairn-lab`, whose source was the same in both.

## A host's night

Each had four cores, with eight side by side. Pairs are ext4 / XFS, by `--file-system`.

| Seconds | 0.3.0 | `a9156370` |
|---|---|---|
| `night --nights cold,in-use,crash`: cold | 8.5 (8.5-8.6) / 10.5 (10.4-10.9) | 8.4 (8.4-8.5) / 10.7 (10.6-10.7) |
| In use | 8.6 (8.5-8.8) / 10.1 (10.0-10.1) | 8.6 (8.5-8.6) / 9.6 (9.6-10.0) |
| After a crash | 15.8 (15.3-16.7) / 15.7 (15.6-17.2) | 16.3 (16.3-16.4) / 16.7 (16.6-17.3) |
| `night --files 0 --nights cold` | 6.9 (6.8-6.9) / 6.6 (6.5-6.7) | 6.9 (6.8-7.0) / 6.6 (6.5-6.6) |
| With `--history 28 --watch-writes` | 3.0 (2.9-3.1) / 2.9 (2.8-2.9) | 3.0 (3.0-3.0) / 2.9 (2.7-2.9) |
| With `--history 28`, on Btrfs | 8.2 (7.8-8.2) | 8.2 (7.9-8.2) |
| `night --files 250000 --shrink 4 --large-megabytes 0 --history 2 --nights cold,cold`: the first | 5.9 (5.9-6.0) / 17.1 (16.4-18.6) | 5.9 (5.8-6.0) / 18.2 (17.2-18.7) |
| The second | 5.9 (5.6-6.6) / 9.7 (8.9-11.0) | 6.1 (5.8-6.1) / 10.2 (10.0-11.1) |
| `night --history 1 --nights cold --restore`: the restore | 14.4 (14.4-15.0) / 16.1 (14.6-17.3) | 14.5 (14.4-14.6) / 14.2 (13.9-14.3) |

The cold night grows the store by 11.4 / 11.8 MB, for 13.3 / 13.0. That is the room that the store takes, so the zeros that 0.3.0 wrote ahead may be all of the difference.

In both builds, the second night of 250,000 files showed a peak of 372-416 MiB, and the first 144-152. Whether that is the backup's own or inherited from the lab's process wasn't looked into.

## Many backups on one machine

These ran one after another, on ext4 on the machine's own disk. Where two nights are timed, the figures are of all six.

| Seconds | 0.3.0 | `a9156370` |
|---|---|---|
| `window --hosts 1000 --files 150 --history 1 --nights 2 --verify-every 50`, 32 cores, 300 at once | 1.3 (1.1-1.5) | **5.4** (5.1-5.5) |
| The clients' processors | 21 (19-23) | **152** (149-165) |
| The node's | 4.9 (4.7-5.3) | 4.8 (4.6-5.4) |
| Expiry and collection beside it | 2.5 (2.3-2.7) | **6.5** (5.9-6.8) |
| `window --hosts 2000 --files 150 --history 1 --nights 1 --verify-every 10`, four cores | 9.8 (9.4-10.8) | Stopped after 101-103 s, of which the first backups took 70-77 |
| `stampede --mebibytes 16 --runs 1`, 32 cores | 1.6 (1.4-1.9) | 2.0 (1.8-2.2) |
| The same on two cores | 49 (38-52); the whole command 65-76 | The command was stopped after 80 |
| `window --hosts 200 --at-once 8 --files 150 --history 1 --nights 2 --verify-every 50 --dir /dev/shm` | 0.81 (0.69-1.06) | 0.91 (0.71-1.18) |
| The same beside 1,000 sleeping processes | 0.82 (0.71-1.03) | 0.83 (0.72-1.19) |

The time limits were too short. They also ended the other windows on ext4, after these had printed their figures. Each stampede that ended uploaded 1.03 times the ideal.

The suspect is the [search of `/proc`](bugs/direct-write-missed-if-cached.md) that a backup of a recent file makes, which here meets the open files of 300 other backups.
The last row was meant to show that, and doesn't. It was the wrong test: files on a tmpfs never cause that search.

On ext4 the time does follow other processes' open files. This is `window --hosts 100 --at-once 8 --files 150 --history 1 --nights 1 --verify-every 50`, alone and beside 300 sleeping
processes that each have one file open for appending 30 times:

| Seconds | 0.3.0 | `a9156370` |
|---|---|---|
| Alone: the window | 0.40 (0.39-0.41) | 0.58 (0.57-0.59) |
| The clients' processors | 2.1 (2.0-2.1) | 3.1 (3.1-3.2) |
| Beside 9,000 open files: the window | 0.42 (0.39-0.44) | **3.1** (3.0-3.3) |
| The clients' processors | 2.0 (1.9-2.2) | **22** (22-24) |

So each backup takes the processor 11 ms more on the idle machine, and 0.2 s more beside those files. No profile was taken, and no build without the search was timed.

## Small fleets and the nodes' disks

These and the memory below ran side by side, on four to eight cores each. A fleet's figure is the median of nights 3 to 5.

| | 0.3.0 | `a9156370` |
|---|---|---|
| `cold web --hosts 5 --megabytes 100 --seed 7 --untimed-restores --nights 5`, s | 0.84 (0.82-0.86) | **1.41** (1.30-1.43) |
| Its clients' processors, s | 1.1 (1.0-1.1) | **2.4** (2.3-2.5) |
| The same with `mail`, s | 0.47 (0.45-0.48) | **0.78** (0.69-0.86) |
| Its clients' processors, s | 0.8 (0.8-1.0) | **1.6** (1.5-1.8) |
| `disks --nodes 1 --code 1+0 --rounds 1`, % of the disk's rate | 81 (63-81) | 81 (80-82) |
| `disks --nodes 11 --code 8+3 --disks 4 --hosts 16 --megabytes 160 --megabytes-a-second 32 --stored-megabytes 2000 --rounds 1`, % of the heads' time | 47 and 49; in the third run the modelled node got no data | 47 (45-47) |

The fleets were expected to pay for the [zeros that are no longer written ahead](bugs/volume-copied-in-mid-write-passes.md). The web fleet's disk makes 70 writes for 58, and the mail fleet's 41 for 39.
But the clients' processor time doubled too, and the two causes weren't told apart.

## One client

| | 0.3.0 | `a9156370` |
|---|---|---|
| `single /usr/share --runs 1`, 43,000 files on four cores: the first backup, s | 2.0 (1.8-2.0) | 1.9 (1.8-2.0) |
| Its peak, MiB | 148 (146-156) | 153 (138-156) |
| Unchanged, s | 0.11 (0.11-0.14) | 0.14 (0.12-0.15) |
| 1% changed, s | 0.20 (0.19-0.22) | 0.22 (0.22-0.30) |
| Its peak, MiB | 37 (36-37) | 42 (42-43) |
| A restore, s | 2.4 (2.1-2.7) | 2.2 (2.1-2.7) |
| `client --runs 1 memory --files 1000000 --cores 2`, on a tmpfs at 4+2: the first backup, MiB | 88 (85-91) | 95 (89-101) |
| Unchanged, MiB | 26 (26-28) | 29 (29-30) |
| `cairn mirror push file://FOLDER` of 300 MiB of noise, from `cairn dev --nodes 1`, s | 0.72 (0.70-0.73) | 0.64 (0.60-0.74) |
| `cairn restore --mirror` of that, s | 0.37 (0.31-0.42) | 0.38 (0.38-0.38) |

## Not measured

A million files on a modelled disk, a cold first backup's memory on two cores, a busy tree, a mirror in S3, repair, the scrub, collection alone, and any peer.

## Every cost of 0.4.0

This is the list as it stood at that release. Only the first four were timed, and 0.5.0 has removed several.

- A backup of a recent file searches all processes' open files. It takes the processor 11 ms more on an idle machine, and 0.2 s more beside 9,000 open files.
  With 300 backups at once on one machine, a window of tiny hosts takes four times as long, and seven times the clients' processor time. 300 backups of one new file on two cores take [about twice as long](bugs/starved-stampede-sends-again.md).
- A night of five small hosts takes 1.7 times as long, and twice the clients' processor time. Volumes are no longer filled with zeros ahead, which costs spinning disks more.
- A backup of a million files on two cores takes 3 to 7 MiB more memory.
- A restore from a mirror reads half as far ahead. With 70,000 files on ten cores, from a mock of S3, it is a tenth slower.
- The first backup after each restart reads all files, except on ZFS. With `cairn-writes.service`, a large file that comes to rest is read whole once.
- A busy tree is swept up to six more times, with up to 114,000 inotify watches. On a share, each sweep asks the server about every folder.
- Busy folders with deletions take more space for their listings.
- While the ledger has no leader, only the admin's restores go on, since a node can't tell who has been revoked.
- A node may hold up to 512 MiB more for uploads that have stalled.
- A mirror's objects in S3 are removed one request at a time, and its check makes one more request for each pack.
- Each host stores its own copy of what is in closed homes. A new folder gets no patches against a sibling.
- The scrub reads each host's pack once over the network, to check its parity. `check --read-data` in several steps reads most packs twice.
- While a node is frozen or cut off, each commit takes up to half a second more. If too many are silent to vouch for a new pack, the backup makes another pass, and a stream fails.
- A drain waits while a lost pack's shard can't be copied. A recovery can end up to a grace period later.
- A call that hangs for 20 s takes its disk out of service until it returns, or its node if the file is in `data/`. A retired disk stays `leaving` until running backups' packs have moved.
- A pack that is rejected under a lock is kept for the lock's period, and the cluster isn't healthy until then. At level 3 it is kept until the level rises.
- After collection has repacked data that was never pushed, the next push reads the mirror's copies of it back. A mirror keeps a reserve of twice its catalogue.
- `check` names a snapshot whose own trees were in a lost pack until it is forgotten, even if they can still be read.
- `--keep-last N` spares what a burst of backups pushes out, and two more snapshots after a pause, for up to N - 1 days.
- Each patch is tried before it is stored, for about 1 ms of the processor a MiB. Small files on a FUSE mount take half as much of it again, and one more task for each thread.
- A backup that looks at its tree again asks once more about each file that was written in the last day.
- `after` waits five seconds for the remains of a command that failed or was stopped.
- The first rotten object or bad sector of a mirror holds a command for five minutes, or a push for one. On one core, a restore from S3 took 17 s where it took 10.
- A leader that can't reach the mirror, or whose large packets are lost, resigns, which costs an election.
- Widening the code of full nodes borrows about half of their reserve, and is refused if that is spent. Snapshots that a check has rescued from a rejected pack are `UNVERIFIED` until the next.
- A host with a quota pays a round trip for each shard.
- A round of collection beside a lost tree marks three times. A change to a narrower code needs level 4 if it meets unfinished backups.
- Under `--max-backups`, a job takes its place before `before` runs, and keeps it for up to 45 s.
- `restore --delete` prunes a replaced disk only if that is TARGET.
- A recovery waits five seconds more for a ledger that has no leader.
- A host that lies can overshoot its quota twice as far.
- An import stores the small files below a folder that its archive lacks once more, privately. The guide's script for restic needs room for one snapshot.
- Each file that is read from a share takes two more requests, and a growing log is read twice if its server's clock is ahead. A backup from a share with times in whole seconds takes at least two seconds.
- Where S3 takes over two minutes for a pack, a node's first packs of a push are sent in vain for up to ten. A first push needs an eighth more scratch space.
- A push fails while a pack that it must index anew can't be read. After a fill, `cairn recover` can't stand in for finishing it.
