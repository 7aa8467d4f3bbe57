# Two running guests with one UUID and one name expired each other

**Found by** an independent test of virtual machines, by a model.

**How it showed.** They ran on two members of one host. Both were saved with exit 0 night after night, and the rules kept only one of each day.

**Cause.** They passed for one guest that migrates.

**Fix.** A guest that moves leaves its QEMU behind for good. So each note names its QEMU's process, and the last four that the series has seen. Once an earlier one is saved again, a later one that had been saved in
between is refused. The earlier one goes on, so a trial copy that was saved once never stops the real guest's backups.

At first only the newest note's own process counted against the clone. An independent test, by a model, restarted the real guest, after which the clone was the earlier one and took the series over. So each note now passes the clones on.

**Still so.** The clone's first backup can't be refused. The original may as well have been shut down after its own backup, and started on the other member from converted images. Both histories show Cairn the same
UUID and name, a new process and no bitmap. Refusing that would fail the backup after every such move. The same goes for a clone that is restarted before each backup. And if both are restarted in one day, the clone may be saved first, and the real guest is then the one that is refused.

**Test.** `hypervisors::of_two_guests_that_run_at_once_with_one_uuid_and_one_name_the_later_is_refused`. The script `namesake-clones-expire-each-other` expects the first night to fail.
