# A host came up on Cairn's thin snapshot, which the clean-up then deleted

Found by an independent test on real volumes, by a model.

**How it showed.** After a power cut during a job, a host with `UUID=` in its fstab mounted the snapshot. Synced writes seemed lost, and the next job exited 0. Once the snapshot was unmounted, Cairn removed it, with all that the host had written there.

**Cause.** `--setactivationskip=n` is stored, so the snapshot was activated at each boot. LVM lowers the priority of udev's links only for thick snapshots.

**Fix.** The snapshot keeps its flag, is read-only, and gets no links. A writable leftover is never removed. [The design](../volume-snapshots.md) has the options.

**Tests.** `a_snapshot_does_not_take_its_origins_place_during_a_job_or_after_a_power_cut` and `a_snapshot_that_0_4_0_left_is_kept_once_the_host_may_have_written_to_it`, in the guest.
