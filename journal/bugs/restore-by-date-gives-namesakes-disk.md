# A restore by date gave the disk of the name's former guest

Found by an independent test of virtual machines, by a model.

**How it showed.** A guest was renamed to a name that had become free. `vm restore --at` then gave another customer's disk, with exit 0.

**Cause.** The snapshot was chosen by its path, across series.

**Fix.** The name means the guest that was last saved under it, which is followed to its earlier name. If it has no snapshot from then, the
command refuses and names the other's.

**Test.** `hypervisors::a_date_finds_the_guest_that_has_the_name_now`.
