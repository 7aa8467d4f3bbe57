# A recovery without a current voter lists the trash again

Found by an independent test of recoveries, by a model. Open.

**How it shows.** A snapshot that was forgotten is listed again, and can be `latest`.

**Cause.** Only the voters' catalog says what is in the trash, and an older copy may lack an [undelete](a-recovery-from-a-placement-undid-an-undelete.md).

**Not built.** Every node could note the trash's ids. But a note lags by up to a second, and a recovery can't show that it is current. One that lacks an undelete would
put a wanted snapshot back in the trash, where collection destroys it. To be safe, an undelete would have to wait until most nodes have written their notes.

**Test.** `a_forgotten_snapshot_stays_off_the_list_though_the_ledger_is_lost` in the simulation is expected to fail.
