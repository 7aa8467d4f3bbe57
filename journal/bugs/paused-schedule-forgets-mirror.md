# A change of the schedule made the cluster forget its mirror

Scripts: `paused-schedule-forgets-mirror`, `second-mirror-begins-beneath-mount`,
`rescheduling-forgets-mirrors-delay`,
`undeleted-snapshot-counts-as-mirrored`. Found by an independent test of the mirror, by a model.

**How it showed.** After `schedule --off` a push began a new mirror beneath the mount point. A schedule that was set
again lost its delay, of which the mirror had not heard yet. And `status` counted an undeleted snapshot as mirrored.

**Cause.** The ledger knew one address, and only while it was watched. It counted as waiting only what was committed
after the last push.

**Fix.** From level 4 it remembers, for 64 addresses, the last manifest and a delay that no push has delivered; a fill
inherits that. It also notes undeletions until a push has followed. `mirror schedule` keeps the delay unless it is given
another.

**Test.** `mirror::keeping::a_mirror_and_its_delay_are_remembered_through_changes_of_the_schedule` and
`an_undeleted_snapshot_counts_as_lacking_until_the_next_push`.
