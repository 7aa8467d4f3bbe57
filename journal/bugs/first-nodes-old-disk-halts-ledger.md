# first-nodes-old-disk-halts-ledger

Found by an independent test of the known bugs, by a model. Open in part.

**How it showed.** The first node was put back from an image made before the others joined, and booted first. It led alone, and its
log then halted the sound ledger of the other five.

**Cause.** It can't be told from a cluster of one. Each survey raises its term, and it wins the next at once, so its log looks best.

**Fix.** A call from a node that a lone leader has never heard of proves that leader old. If its ledger has issued no writer, it
refuses the call, drops its log and starts again. Its milestone is passed over. A ledger that has issued writers still halts: it may
have confirmed backups, or stored objects under numbers that the others have used, and only `cairn recover` can join the two.

**Fix for an image with backups.** From level 4, a ledger with one voter keeps the position and time of its last 1,024 *deeds*: the commits of hosts and people, changes, and new writers.
While the first node is silent, the others show it those. If its own last deed is among them, it has done nothing since the image that anyone may rely on, so it gives way too
(`ledger-service/src/outgrown.rs`). Until they do, for 15 s at most, it refuses their other calls. It notes where its history ended, so that its milestone doesn't halt the others' ledger.
To ask only whether it has issued a writer since it started was rejected: it may have been started twice.

**Open.** An image that has confirmed a backup, or begun a job of its own, before the others call still halts the ledger. The script's was made seconds after a backup, so it consolidates its index.
It has then stored objects under numbers that the others have used, and
to keep it out could leave a confirmed backup unlisted. Only `cairn recover` can join the two. So it is for an image from below level 4, or from over 1,024 deeds before the third node joined.

**Cost.** What the admin changed on an image without writers meanwhile is lost. The ledger's state grows by up to 10 KB.

**Test.** `successors::an_image_of_the_first_node_from_before_the_others_joined_gives_way_to_them`, and `outgrown` in the simulation.
