# How a check works

## The problem

A check must cost in proportion to distinct chunks, in bounded memory, and stay silent while collection retires the
very packs that it is looking at. It must also name a host that lies, and never an honest one.

## Choices

**Join by pack, on disk.** Trees give chunks in the order of files, the index in the order of ids, and headers and
data come by pack. So the needs and the index's entries go into one external sort by pack, and each pack is examined
once. A counter and a hash for each pack would be cheaper, but take memory for 50 million packs, and can't say which
entry is wrong.

**Remember visits for one host at a time.** Trees are keyed by host, so no two hosts share one. A bounded set that
is cleared when full is enough, since forgetting costs only time. A snapshot of 10.2 million files, made of 34
copies of one folder, checks in 0.25 s and 35 MB.

**Suspect first, then confirm.** Pinning packs would hold collection up for as long as a check runs. Instead a fault
counts only if a later view of the ledger still lists the pack, and a chunk is missing only if the reader that a
restore uses fails on it. Taking that later view fails if the lease has run out, and the check then starts again.

**Trace upwards.** Every edge from a tree chunk to a child goes to disk as 16 bytes. Damage is followed up those
edges, and only the parts of snapshots above it are walked again to find names.

## What we got wrong at first

- Marking a forged pack as lost wasn't enough. Repair finds a lost pack again once its shards are sound, and a
  forged pack's always are. The ledger gained `Reject`, which can't be undone.
- A chunk that fails to open doesn't convict its uploader: a hostile tree may name an honest chunk with a wrong key.
  A data chunk convicts only if its key leads to its id. For a tree chunk that can't be shown when the stored bytes
  are a data chunk's, and at first that case blamed nobody and never healed. Now a backup reads back every tree
  that it reuses, also under `--no-verify-reuse`, and uploads its own if that fails. The good copy proves the name
  right, and so convicts the other. Rejecting the pack without that proof would let any host condemn any pack.
- The reader counted the spare copies of chunks that it had already found as work still to do, and looped for ever
  when another chunk of the batch was lost. The whole-cluster simulation found that.

## Limits

Wrong bytes that no snapshot refers to yet can't be found, since nobody has shown their key. The list of bad
packs is held in memory, and so is each copy that has been read and doesn't open.

## A large store: on the nodes, in steps

One process sorted the whole index and read 50 million headers, with 1.8 TB of scratch, and an interruption lost all of it.

| Option | Verdict |
|---|---|
| Nodes judge packs and mark them lost | Two judges that must agree on lies, culprits and silence. Rejected on paper |
| The command sends each pack's entries to a node | It would still sort everything itself |
| **Nodes only clear packs,** as a third job of `mark` | Chosen. What they can't clear goes through the old examination, so a verdict has one source |
| Resume from `mark`'s bookmarks | They cover the nodes' half only, and give no nightly share |
| **Parts:** each pack and series falls in one of 10,000, by a hash | Chosen. A step, a night's share and the place to resume are all ranges of parts |

All packs of a share come before its snapshots, or damage found late would miss the snapshots that were checked early. Progress is saved only while
nothing is wrong, so a resumed check can't forget a finding. A whole check resumes only when asked: otherwise yesterday's steps would pass for today's.

It costs a pass over the index for each step, and one in the command itself if there is any suspect. With `--read-data`, a pack that the nodes have
cleared and that no snapshot needs is left to the scrub. The command still looks up every needed chunk, which the assessment of a loss could do for it.
