# Another host's wrong copy stood in for a lost chunk

**Found by** an independent test of the known bugs, by a model.

**How it showed.** After a loss, another host uploaded a wrong copy. The snapshot passed for healed, or stayed damaged
(`damaged-parent-takes-wrong-copy`). Either way its host's next backup took that copy, exited 0 and didn't restore.

**Cause.** Only the copies that were there at the loss were distrusted. A damaged parent's chunks counted in whatever pack the
index named.

**Fix.** A snapshot that heals without a backup of its own series is unverified, unless the lost packs were found. A parent's
chunk doesn't count in a pack of a later writer until this host has verified it.

**Cost.** A host whose snapshot others have healed reads all its files once. Beside a parent that is damaged or in doubt, files
whose chunks collection has moved since are read again.

**Test.** `reuse::a_forged_copy_that_comes_after_a_loss_is_not_taken_for_the_parents`.

**During an outage,** or before a loss was assessed, a wrong copy that was older than the parent could still stand in for the right
one. Beside such a parent only the parent's own packs now count, and copies that the host has verified. So a host whose parent an
outage beyond the code may touch reads most of its files once, and uploads only what is out of reach. The test is
`reuse::during_an_outage_an_older_forged_copy_is_not_taken_for_the_parents`. Asking the index whether a chunk has only one copy would
have spared that reading, but it answers without the segments that are out of reach.
