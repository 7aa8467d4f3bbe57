# Clones that were never seen together shared a series

**Found by** an independent test of virtual machines, by a model.

**How it showed.** Two guests with one UUID, saved by QMP under one job name, expired each other.

**Cause.** A known UUID under a new name was always taken for a renamed guest.

**Fix.** Each disk's note has the guest's name and a digest of where the disk lies. A guest in which both have changed is refused, until it gets its own UUID or job, or is saved with `--force`. Clones of one name on two members still look like a guest that migrates.

**Test.** `hypervisors::a_clone_that_is_never_seen_beside_its_original_stays_out_of_that_ones_series`.
