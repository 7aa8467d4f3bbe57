# An earlier release destroyed what it couldn't read

Scripts: `old-forget-drops-last-good`, `old-host-hides-emptied-path`, `old-policy-clear-expires-all`,
`old-policy-set-clears-new-settings`. Found by an independent test of the operator's tools, by a model.

**How it showed.** 0.2.0's `forget` dropped a snapshot that was held for a loss. Its `policy clear` left one newer rule,
which expired nearly everything, and its `policy set` cleared newer settings. Its empty backup counted as complete, and
expired the last full one.

**Cause.** It passes over records and fields that it doesn't know, and the leader refused only some of its commands.

**Fix.** The leader refuses `Forget`, `SetPolicy` and `SetRules` from a build below the cluster's level, and a backup
into a series with a record that the build can't read. Admins' machines must be upgraded with the nodes.

**Test.** `changes::an_earlier_release_changes_no_policy_and_continues_no_series_that_it_cannot_read` in the simulation,
and `upgrade::forgetting`.

The script `old-host-hides-emptied-path` waits for exactly level 3, and passes once it accepts a later one.
