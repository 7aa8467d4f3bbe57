# A snapshot that LVM had only begun was never removed

Found by an independent test on real volumes, by a model. No release has it.

**How it showed.** `lvcreate` failed to freeze a thick volume, which was frozen already or had had an error. Its half-made snapshot stayed. From then on no run exited with 0, and the volume's later snapshots stayed too.

**Cause.** The clean-up refreshes the origin first, to thaw it. That also tries to remove the origin's `-real` layer, which the half-made snapshot holds, so it failed each time and `lvremove` was never reached.

**Fix.** The refresh is judged by its purpose: it stops the clean-up only if the origin is still suspended. Otherwise the snapshot is removed, and a second refresh takes the layer away.

**Test.** `a_snapshot_that_lvm_only_began_is_removed`, in the guest.
