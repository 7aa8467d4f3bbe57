# A run that was overtaken was never compared

**Found by** an independent test of expiry, by a model.

**How it showed.** A slow run saved a new folder, which was emptied before the next run began. That run and all later ones descended from the slow run's parent, so no loss was flagged, and the only copy expired.

**Cause.** A backup was compared only with its parent. Expiry made up for that by the snapshots' total sizes, which hides the loss of a small part, and only for neighbours.

**Fix.** A snapshot is *bypassed* if a later one names an earlier parent. From level 6 the next run judges each of its parts as it does a standing loss, and records that in `also_with`.
Until then expiry keeps it, and the later snapshot that shows the bypass. The ledger's positions would have told the same, but a recovery changes them.

**Cost.** Overlapping runs both stay until the job runs again. While a bypassed snapshot is listed, the job fetches its host's whole list at each start. A loss that was accepted during the overlap is flagged once more.

**Tests.** `series::tests::overlapping`, and `a_run_that_was_overtaken_many_times_is_compared_with_the_next` on a real cluster.
