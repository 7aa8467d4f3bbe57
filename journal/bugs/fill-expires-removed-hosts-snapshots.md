# After a fill, the fleet's rules expired a removed host's snapshots

Found by an independent test of the mirror, by a model.

**How it showed.** A host with longer rules of its own was removed after the last push, and brought back. After a fill, one of its four snapshots was left.

**Cause.** A removal drops the host's rules, and the mirror heard only of the removal.

**Fix.** From level 6, a fill that lists a removed host's snapshot gives that host rules that keep everything, as an undelete does.

**Test.** `the_fleets_rules_expire_nothing_of_a_removed_host_that_a_fill_lists_again`.
