# A recovery without a current voter lists the trash again

Found by an independent test of recoveries, by a model. It is a limit.

**How it shows.** A snapshot that was forgotten is listed again, and can be `latest`.

**Cause.** Only the voters' catalog says what is in the trash, and an older copy may lack an [undelete](a-recovery-from-a-placement-undid-an-undelete.md).

**Not built.** Every node could note the trash's ids. But a note lags by up to a second, and a recovery can't show that it is current. One that lacks an undelete would
put a wanted snapshot back in the trash, where collection destroys it. To be safe, an undelete would have to wait until most nodes have written their notes.

| Other way | Why not |
|---|---|
| Put the noted snapshots in the trash under the hold `lost-ledger` | The admin is told to release that, and the undeleted snapshot is then destroyed |
| Under a hold of their own, which nobody need release | Nothing is lost, but a listing lacks a snapshot whose undelete was confirmed. That is a worse wrong answer than one too many |
| Have an undelete wait for the notes | It works only while the nodes that noted it answer with their disks. Otherwise a forget, and a forget that was undone, leave the same traces, and the snapshot must be listed. Undeletes would also wait for hung or full data disks |

So no fix covers every case. The last way would cover the loss of the voters' SSDs alone, and hasn't been tried.

**Detection.** Every snapshot that such a recovery lists is under the hold `lost-ledger`. `latest` exits 3 if it chooses one of those, and still restores it. The host's next backup ends that, and so does the hold's release.

**Tests.** `latest_is_doubted_while_it_may_be_a_snapshot_that_was_forgotten_before_the_ledger_was_lost`. `a_forgotten_snapshot_stays_off_the_list_though_the_ledger_is_lost` in the simulation is expected to fail.
