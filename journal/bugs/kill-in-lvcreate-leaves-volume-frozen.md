# A killed job left its volume frozen

Also: `kill-in-lvcreate-fails-next-job`. Found by an independent test on real volumes, by a model.

**How it showed.** `cairn run` was killed while `lvcreate` had the origin suspended. On a root volume the clean-up hung, and so did every write. On another, the clean-up thawed the devices in the wrong order, and a write of ext4's superblock failed.

**Cause.** systemd killed `lvcreate` with the rest of the unit, and the clean-up began with `lvremove`.

**Fix.** `lvcreate` runs in a scope of its own, and the clean-up waits for it. If LVM left its work unfinished, the origin is refreshed first. Refreshing it after every kill took over 11 s on a slow disk, and the clean-up ran out of time. [The design](../volume-snapshots.md#a-frozen-origin) says why both are needed.

**Tests.** `lvcreate_outlives_a_unit_that_is_killed_while_the_root_is_frozen` and `a_volume_is_thawed_after_lvcreate_itself_is_killed`, in the guest.
