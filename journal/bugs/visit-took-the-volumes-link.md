# A test of the seals left its machine in emergency mode

**How it showed.** `record::seals::only_volumes_that_were_unmounted_cleanly…` hung in one full run. Its guest couldn't mount `/srv/xfs-visited`, and waited for an admin.

**Cause.** It lay in the test, and no unit of Cairn's took part. The test plays another machine by mounting the volume through a loop device during the boot. udev looked into that device, found the volume's UUID, and gave it the link in `/dev/disk/by-uuid`.
The link goes back once udev has seen the device detached. The guest's journal shows that the real mount came 90 ms after the visit's end, and said "can't read superblock on /dev/loop0".
By hand, the link led to `loop0` after `losetup`, and with the rule below it stayed on the volume.

**Fix.** A rule keeps udev from looking into loop devices in that test, as it wouldn't see another machine's device either. Any guest that enters emergency mode now prints its journal and turns itself off.

**Test.** The same test, and `a_boot_that_ends_in_emergency_mode_fails_and_shows_why`.

## Other races that were found with it

| Test | Race | Fix |
|---|---|---|
| `seals::a_write_to_the_unmounted_disk…` | The unit that compares began before the guest's way to the cluster was open, and exited with 1. That happened once, at a load of 130 | The unit waits for that way |
| `seals::only_volumes…` | The comparison ran beside each backup, or before it, or failed as above | It is masked there, so the seals alone decide |
| All with the packaged units | `cairn-seal` was started without waiting for it | They wait |
| `databases::from_thick_snapshots…` | `mdadm --create` gave up waiting for its link, and `vgcreate` didn't find it. That happened once, on an eighth of a core | The test waits for udev |
| All | On an eighth of a core, 16 boots overran the ten minutes that the harness allows | Time in which QEMU waits for a processor doesn't count |
| `rebuilding` | udev could have an array open while it was stopped. This was read, not seen | udev is idle and held first |
| `exported::a_guest_boots…` | QEMU's monitor got half a second to take a command. This was read, not seen | The test waits for the prompt |
