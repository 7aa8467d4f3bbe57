# A rollback emptied a nested subvolume without a word

Found by an independent test of volumes, by a model.

**How it showed.** After the usual Btrfs rollback the database's subvolume was an empty stub. The rules expired its last snapshot.

**Cause.** Only mounts were parts.

**Fix.** A stub is a part too, so it is a loss if the parent had files there. Making every subvolume a part would raise an alarm for each
container's layer and each local snapshot that is removed.

**Test.** `subvolumes::a_nested_subvolume_that_a_rollback_leaves_empty_is_a_loss`.
