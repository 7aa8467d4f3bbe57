# One volume without room for a snapshot cost all the others their backup

Also: `one-dataset-fails-all-homes`. Found by an independent test of public reports, by a model.

**How it showed.** A mount below the job's path lay in a full volume group, or was a dataset near its quota. The whole job failed, and printed only "exit status: 5".

**Cause.** Only a subvolume of Btrfs was read live after a failure. The tool's reason came after a line break, and the summary shows one line.

**Fix.** Any volume that can't have a snapshot is read live, and for a named path that is a flaw. The reason is on the first line.

**Tests.** `a_volume_that_cannot_have_a_snapshot_is_read_live_beside_the_others` and `datasets_are_saved_as_of_their_snapshots`, in the guest.
