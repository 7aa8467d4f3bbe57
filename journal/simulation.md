# Simulation and model check

## The problem

The promises are about rare orders of events: a crash between a write and its sync, a backup that sleeps through
a collection, a voter with last week's disk. Real processes reach such cases slowly, and can't repeat one. We wanted
the code that ships under very many of them, and a failure that replays.

## Our own world, on plain tokio

`Env` and `Disk` were already the only way out of the logic, so the simulator had only three traits to implement.
turmoil simulates sockets and a file system below that seam, which would have put TLS into every seed. We
didn't build on it or measure it. The world is about 1,300 lines.

A paused current-thread runtime is not deterministic by itself: `watch` puts each waiter on one of eight lists at
random, so the order of wake-ups differs from run to run. A scheduler of our own would have hidden that between
tasks, but not inside a `FuturesUnordered`. So the workspace builds with `tokio_unstable`, which allows a seed.

Blocking work runs as a task up to a millisecond later, not at once, so that two pieces can swap as they do on
threads. A power cut inside one piece comes from the disk, which counts changes and pulls the plug.

A seed is about 38 virtual seconds and costs 0.2 s of CPU.

## What it found

Expected: a flood of lost data. The first 100 seeds passed on the first run of the assembled system, which looked
like a blind checker until the planted bugs fell within a few seeds each. Five of the six findings are failures to
make progress, and four came only once seeds did more damage than the code bears.

| Seed | What happened | Cause | Fix, by subject |
|---|---|---|---|
| 232 | The ledger never had a leader again | A drained node was removed, and switched off, while it was still one of three voters. Another restarted, and rule 20 needs both others | Remove a drained node only once it no longer votes |
| 407 | A restore called the index for ever | A spare copy of a chunk already read counted as a reason to try a lost chunk again | Stop a read from spinning when one of its chunks is lost |
| 6 | Packs stayed lost, and the cluster unhealthy, with no snapshot left | Collection finds victims through the index, and a rebuilt segment leaves out unreadable packs | Retire lost packs that have no index entries left |
| 409 | A rotten shard was never mended | It was found before its pack was committed, and a commit prompts no repair | Mend rot that was found before its object was committed |
| 5190 | A backup was refused as full ten seconds after the disk had room | A late copy of a node's report | Pass over a node's report once a newer one has come |
| 103380 | A snapshot that was said to be whole didn't restore | A rebuilt segment left out a pack with a rotten header without telling the ledger, and then the shards came back | Tell the ledger of a rotten pack that a rebuilt segment leaves out |

One more is open at the commit "Bound the wait for a bookmark's member by the work that it holds". In seed 679 a voter
restarts while a drained one is being replaced, and calls the removed node for ever, so it never counts again. It seems to keep
its witnesses' first reports, and so never learns of the new voters.

The table's seeds meant something else a few commits later, so all but 5190 are also written out as scenarios.

## What it missed

The deadlock between two locks in `baseline.md`, which takes two threads.

Worse, it passed 20,000 seeds over a loss of data that real machines showed. A pack that was acknowledged and not
yet committed wasn't repaired, while the cluster called itself healthy, so three disks emptied in turn destroyed
it. The simulation's author had seen that gap, and made the storm wait for open writers to settle between destroyed
disks: a limit of the code had been written into the fault model as if it were a limit of the promise. The storm now
waits only for the cluster's own word. That alone found nothing in 1,000 seeds. Holding one backup just after its
pack is stored, and then emptying every disk in turn, failed 11 of the first 156.

One check was wrong. It demanded that nodes report exactly the bytes of the kept shards, which stopped being true
when small shards went into volumes. It now lists a copy of each disk, and bounds the files' sizes.

## Planted bugs

The first seed, counting from zero, that caught each when it was first planted. The numbers move with every commit.

| Bug | Seed | Seen as |
|---|---|---|
| No sync of a volume; of its name; of a large shard's file | 7; 20; 234 | Packs lost; a restore finds damage |
| No sync of the Raft log | 7 | Two ledgers at one position |
| No drain | 0 | A snapshot's tree is gone |
| No fence at commit | 15 | The same |
| The cached index isn't filtered by epoch | 5 | A restore misses a chunk |
| A snapshot is committed before its pack | 5 | The same |
| Whole packs aren't salvaged | 25 | P3 |
| A restarted voter needs one witness fewer | 145 | Two ledgers at one position |
| A shard is acknowledged after the seal | 563 | P3 |

The last was missed at first, in over six CPU-minutes of seeds: it takes an eviction while a shard is being synced
on every node. Evicting busy writers while all disks are slow is now a fault of its own.

After later changes to repair and to leases, 3,000 seeds missed that last bug again. We had guessed that the seeds had
shifted, or that writers' confirming of their shards hid it. But the check was weak: P3 asks for chunks, and a lost pack's
chunks were nearly always stored again, by the evicted backup's next pass or by another host, since all draw on 48 files.
Each flush now includes a chunk that nobody offers again. With that, seed 329 catches the bug, and a missing salvage
falls at seed 1 instead of 99. It is still the latest to fall, so another change may move it again.

Two bugs in resuming a collection joined the script: a bookmark without its marks, and a rescue that sees only new
segments. Each falls within the first twenty seeds.

Later, 3,000 seeds missed the voter that needs one witness fewer. Seeds 3098, 3240 and 4595 caught it, as did Raft's own test, at
seed 41. Our guess, not tested, is that a restarted voter's wait for stragglers hides it unless the leader is out of reach. More seeds would
only have moved the bar, so half of a follower's old disks now come with a partition. For a second the leader reaches only that
follower, and after the roll-back it reaches nobody for five. Seed 36 then catches the bug.

## Fault tests that were changed after they failed

Six tests were changed after failing, and so were checked again, independently. Where the earlier form isn't in
the history, it was rebuilt from the author's account, or the test was judged as it stands.

| Test | The change | Verdict |
|---|---|---|
| Overlapping collectors | The lease fell from 3,600 s to 300 s, since a stray writer kept the cluster from being healthy | **It hid a fault.** The lease is 3,600 s again |
| A full cluster | The bytes stored when full are read once every node reports that it is full | The reading is right: the earlier one came from lagging reports, 25.1 MB of 28.3. But that eased "below 60%" from 15.1 MB to 17.0 MB, so the limit is now 53%, or 15.0 MB. The cluster ends at 14.5 MB |
| Sixty nights | A changed file keeps its size. Before, it became a tiny one, so live data dwindled | Right for a test of the steady state, and the limits are the same. The dwindling workload still fails, at 1.165 times 2.0 MB of live data. Its excess stays near 0.32 MB from 2.6 MB down, so this is a fixed cost and no leak, but 1.15 doesn't hold for so small a store |
| A member loses its marks | Not in the history | Strict as it stands: at each of six steps it demands exactly one new start, the dead chunks gone, and a restore. It restarts only a node that doesn't vote; other tests stop the leader |
| No index server answers | The client is cut off from both servers. Before, they crashed, and a stand-in now answers in time | The same assertions, and "absent" is now forced. It left the moment just after both die untested, so that has a test of its own |
| The audit after a disaster | A snapshot may vanish between being listed and being restored | As strict. It passes only if the error is that there is no such snapshot, and the run had asked to forget it |

The stray writer belonged to a follower, and was opened 1 ms after the paused leader woke. It never got as far as
its job's first step. That fits a job which the old leader handed out and then cancelled on learning of its
successor. The ledger had committed the writer, but the lease that closes it on being dropped didn't exist yet. Its
group lacked the woken node, whose slot can't count as filled while an earlier writer is open. `Lease::open` now runs
in a task that outlives its caller, and the test passes. `Lease::close` had the same gap. No data was at risk.

## The model

The design's model had a ledger of its own. This one drives the real one, whose states differ in positions and
writer numbers that depend on the order of steps, and would make almost every history a new state. So each actor
has fixed slots for its objects, and states are compared by a summary in those terms. The price is about 20 µs a
state, and trust that the summary leaves out nothing that matters.

Breadth-first search gives the shortest history, but its frontier holds whole ledgers and outgrew 25 GB of address
space with two collectors or two backups. Depth-first needs about 1 GB. Two backups with evictions were stopped
after 36 CPU-minutes; without evictions they take 47 million states.

Rules that callers keep are dropped by a flag of the model. Rules that the ledger enforces are cut from its source
by a script, so that it needs no switch. All 27 removals are caught.

The model's first collector rescued every marked chunk at the second mark, as rule 14 reads. The real one rescues
only new marks, and checks that the copies it relied on earlier are still offered, so the model now does that. With
one collector and no loss the check is idle. It takes two collectors, each relying on the other's victim, or a lost
copy, to show why it is there.

For a round that resumes, the second collector copies the first one's marks, victims and survivors at any step, and opens its
writer at any later time. Leaving out the survivors, or the marks not yet rescued, breaks P1. With a backup and a loss as
well, the search was stopped after 32 CPU-minutes. Stints, and the rescue's reading of only new segments, aren't in the
model; the simulation covers them, and 8,000 seeds resume about 11,700 rounds.

## Two seeds in 20,000

Seed 8058 was the checker's fault: its census took a live pack and an unswept one of the same name, in another group, for one object. It now
keys by both. Seed 6018 was the product's. With one node nearly full and another out of reach, a writer refused the narrow group that the leader
had granted, and called the store full. It now counts the absent node as the leader does. In that seed, backups still wait up to 25 s for moves.

## Fuzzing

A fuzzer can't forge a CRC. A `cfg(fuzzing)` in the product would have done, but replacing the checksum crate in
the fuzzers' own workspace leaves the product untouched.

They found nothing, in five to fifteen minutes a target under a cap of 512 MB: 86 million inputs for `pack`, 11
million each for `chunk`, `shard` and `tree`, 5 million each for `frame` and `ledger`, 1.5 million for `segment`.
`raft_log` had 390,000 and `request` only 73,000, since each input starts a node; that is shallow.

## States that no storm reached

No seed drew salvage in place, mending in place, a hung read or collection's giving way: a storm is too short, and its stores are too empty. Some seeds now set up one of them after the storm, in `strain.rs`.
Of the first 200, 24 had a read hang and 20 a backup crash in a full store. A shard was mended in place four times, and copying gave way four times. The power cuts during those two weren't drawn by these seeds.

The world runs each piece of blocking work at one instant, so no read could be under way. While a hang is armed, such work gets a thread of its own, and the world stands still whenever that runs.
