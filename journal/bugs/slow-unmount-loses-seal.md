# A logical volume that was slow to unmount lost its seal

**How it showed.** Now and then an XFS volume was read whole after a clean restart. No data was at risk.

**Cause.** LVM's `blk-availability` unmounts volumes beside systemd. A mount leaves the table when its unmount begins, so systemd went on to the last sealing while the volume was still being written out.

**Fix.** `cairn-seal-unmounted.service` stops only after `blk-availability.service` has.

**Test.** The first restart in `only_volumes_that_were_unmounted_cleanly_and_left_alone_keep_their_stamps`, in the guest.
