# Where the documents promised less than the requirements

A review, by a model, listed 23 places where the documents contradicted the requirements or each other.

| | The two statements | What holds now |
|---|---|---|
| X1 | A backup restores, with no limit on faults, but two nodes or a rack is the limit | No code outlives the loss of more than its parity, and no node can know of rot that nobody has read. So the limit stays, once, in `docs/promises.md`, and beyond it a loss must be named. Reuse is verified unless `--no-verify-reuse` is given |
| X2 | Nothing is left out unnamed, but a file "can escape", and stale bytes can stay | A sweep now [must be shown sound](bugs/file-dodges-every-look.md), later looks [pass the kernel's cache](bugs/attribute-cache-hides-move.md), and each new mount has every file read. What is left of each is a known issue, and the promise keeps its words |
| X3 | The index "never" lists a chunk that can't be read, but does while too many nodes are away | Nothing tells a silent node from a dead one, and calling its packs lost would destroy data that returns. No backup commits on such a chunk. `index dump` still lists it, which is a stated limit |
| X4 | A crashed backup loses nothing, but its chunks are freed | Garbage must be freed too, and nothing but time tells an abandoned backup from a paused one. The limit is the grace period, which only the admin can cut short |
| X5 | Entries go only by compaction, but those of lost packs go too | P2 demands that. They return if the packs do |
| X6 | Six billion chunks, but the largest store had a thirteenth | Not settled. Its index alone needs hundreds of gigabytes, which no machine at hand has. The README's limits say how far it was tried |
| X7 | Exit 0 is "complete", but a shrunken source exits 0 | It still does, with a warning: the snapshot has all that the source had. Exit 3 for every loss was built and tried on 37 scripts about losses. Two that must pass then failed, `emptied-spool-hides-lost-disk` and `old-forget-drops-last-good`, since they expect 0 from a backup of an emptied folder |
| X8 | Erasure within 30 days "of its last snapshot", or of the end of undeleting | Both pages now say the second. The first can't hold beside a lock or a hold, which promise the opposite, and the default trash adds one day. A pack that is lost, or that there is no room to rewrite, makes `gc --purge` exit 3 |
| X9 | "Nobody" can cut a lock short, but the admin's key or a node's machine can | Now "no command": the admin's certificate can no longer send a collection's steps, or have a pack destroyed by rejecting it. Root on the nodes can always wipe their disks |
| X10 | Two old disks, or one at a time | Two, unless both are voters and the only other one with the last commits is away. [That can't be told from a power cut](bugs/two-old-voters-halt-ledger.md), and is a known issue |
| X11 | Collection "neither delays nor fails" a backup, but evicts silent ones | Now it "makes no backup wait". The requirements let a backup that spans a collection fail explicitly, and without eviction one frozen host would stop all collection. An evicted backup makes another pass, and only a stream fails |
| X12 | No promise "depends on a clock", but skipping files rested on an hour's margin | Now "on the clocks being right", since leases and grace periods do measure time. They use monotonic clocks. A share's file gets a stamp only once its server's tick is over, and an old ctime no longer spares a file its write-back |
| X13 | Expiry "never" trades good for bad, but a host can push good ones out | The hold has no end, and `--keep-last` [spares what a burst displaces](bugs/host-pushes-out-own-snapshots.md). Against a host that lies at its usual pace there is only a rule by time, or the lock |
| X14 | After `recover` none is revived, but one "may reappear" | One that left the trash [stays gone](bugs/stale-copy-revives-purged-snapshot.md) if any node that answers saw that. One that was forgotten after the newest copy can't be known to be |
| X15 | An upgrade loses nothing, but an older `policy set` clears settings | An earlier release's `policy set` and `forget` are refused |
| X16 | A restore stays under 256 MiB, but one from a mirror took 284 | It reads less ahead: 177-187 MiB where it took 227-239, on ten cores. The run that took 284 wasn't repeated. [On one core](bugs/mirror-restore-passes-64-mib.md) it takes 50 |
| X17 | A hung ledger disk shows after 10 s, or after 5 | A slip, mended |
| X18 | Commands wait five minutes, but a restore one | A restore from the cluster waits five. [So does one from a mirror](bugs/mirror-restore-gives-up-early.md) |
| X19 | Two pages gave operators different rights | A slip, mended |
| X20 | No host uploads what another has, but private chunks are stored by each | Now "secrets apart". The stronger statement would let any host test guesses at another's passwords |
| X21 | The mirror's delay is never below the lock, but `--delay 0s` erases | No `--delay` gets below the lock, and such a purge exits 3 |
| X22 | Losing the cache "costs only time", but it is the last defence against a ledger that went back | Now "no backup needs it". If every node goes back at once, only a host can know, and only if it has written that down |
| X23 | `--quiet` prints only errors, or warnings too | Warnings too, on both pages |
