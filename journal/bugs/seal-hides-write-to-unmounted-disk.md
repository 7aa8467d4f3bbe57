# A seal hid a write to the unmounted disk

**Found by** an independent test of the known issues, by a model.

**How it showed.** A block of an ext4 was rewritten during a restart. The seal held, and the next backup exited 0 with the old bytes.

**Cause.** A seal covers what a mount changes. Only a read of the whole device could show any other write.

**Fix.** The package no longer turns seals on, and an upgrade turns them off from the next boot. By default, every file is again read once after a restart.

**Test.** `packaging/tests/run` and `packaging/tests/packages`.

**With seals on,** `cairn run --confirm-seals` now compares every file after each restart, as a dry run beside the backups. A difference withdraws the seals, and they lapse five hours after the boot unless it has ended well.
Its first version confirmed the seals without comparing anything if it ran with other settings than the backups, since no stamp then counted. Having the backups themselves catch up would have put a sixth of the data into each hour's window. The test is `seals::a_write_to_the_unmounted_disk_is_found_by_the_comparison_after_the_restart`.
