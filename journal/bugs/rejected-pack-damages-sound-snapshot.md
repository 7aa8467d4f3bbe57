# A snapshot that restores is called damaged

**Found by** an independent test of the known bugs, by a model.

**How it shows.** One chunk of a pack has wrong bytes, and `check` rejects the pack. A snapshot that needs only its other chunks
restores, but `snapshots` and `check` call it damaged.

**Cause.** The ledger rejects whole packs, and the cluster no longer mends or copies such a pack.

**Fix.** Calling the snapshot whole would have hidden that its data had lost its protection. So the admin's
`check --read-data` verifies each chunk of a rejected pack that a snapshot needs, and stores the sound ones in a new pack.
That also saves a pack that a node rejected for its parity, if the chunks can be read at all. No node can tell that the
copies are right, so the snapshot is `UNVERIFIED` until the next such check or backup. Under a lock the admin may not
charge a host, so the copies count toward no quota until collection moves them.

**Test.** `reading::checking::a_snapshot_that_needs_only_the_sound_chunks_of_a_rejected_pack_is_whole_without_that_pack`.
Three other tests expected the forger's own snapshot to stay damaged, for a sound tree that lay beside the forgery.

An independent test of this fix, by a model, found that later checks saved nothing at level 3 under a lock, where the verdict is only a
hold (`level-3-verdict-stops-rescue`). The check now reads those holds. Only that script shows it.
