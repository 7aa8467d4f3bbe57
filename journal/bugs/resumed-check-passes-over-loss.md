# A resumed check passed over later losses

**Found by** an independent reading of the check, by a model.

**How it showed.** A check was interrupted, and packs were then lost. `check --resume` named none of the damaged snapshots that it had passed before.

**Cause.** Saved progress counted whatever had happened since, and at any age. Two like mistakes lay beside it. A step that the nodes had failed to inspect could be saved as done.
And a share that was both damaged and partly unchecked wasn't repeated.

**Fix.** Progress records the cluster's last loss and its own time, and the check or share starts over after a new loss or a break of 14 days. Only a step that was inspected counts,
and a share is repeated until nothing in it was kept from the check.

**Cost.** The note has a new version, so the round of shares begins again at the upgrade.

**Test.** `a_check_that_was_interrupted_before_a_loss_starts_over`. The age and the two other mistakes have none.
