# An erasure didn't name a folder's former name in a mirror

**Found** by an independent test of the mirror, by a model.

**How it showed.** A customer's folder was renamed, and only the mirror had the snapshot from before. `erase` exited 0, and the mirror gave the files.

**Cause.** The search of such snapshots looked only at the given paths.

**Fix.** It also looks for the erased folders' listings, for each snapshot's own second views, and for a guest's other names, as the erasure does in the cluster.

**Cost.** It reads all the listings of those snapshots from the mirror.

**Left.** A purge takes the erased listings, so a later run no longer knows the folder by them. `an_erasure_names_the_former_name_in_a_mirror_after_a_purge_too` is expected to fail.

**Test.** `an_erasure_names_a_snapshot_of_the_mirror_that_has_the_folder_under_its_former_name`.
