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

During an outage, a wrong copy that is older than the parent can still stand in for the right one that is out of reach. Telling
them apart takes the parent's bound, which hosts aren't sent.
