# first-nodes-old-disk-halts-ledger

Found by an independent test of the known bugs, by a model. Open. It is mended only for an image whose ledger has issued no writer,
which is what the script has.

**How it showed.** The first node was put back from an image made before the others joined, and booted first. It led alone, and its
log then halted the sound ledger of the other five.

**Cause.** It can't be told from a cluster of one. Each survey raises its term, and it wins the next at once, so its log looks best.

**Fix.** A call from a node that a lone leader has never heard of proves that leader old. If its ledger has issued no writer, it
refuses the call, drops its log and starts again. Its milestone is passed over. A ledger that has issued writers still halts: it may
have confirmed backups, or stored objects under numbers that the others have used, and only `cairn recover` can join the two.

**What was weighed for the rest.** To keep such a node out of Raft would let the others serve, but their listing could lack a backup that
it had confirmed. It can't tell its own writers from those that it had when the image was made, and the others don't record when each
was issued. The halt stays. With an image made after one backup, the ledger halted, and `recover` then kept both snapshots.

**Cost.** What the admin changed on the empty image meanwhile is lost.

**Test.** `successors::an_image_of_the_first_node_from_before_the_others_joined_gives_way_to_them`.
