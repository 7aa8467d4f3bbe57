# After a fill, the refusal of a removed host's name gave wrong advice

Scripts: `fill-strands-removed-host`. Found by an independent test of the mirror, by a model.

**How it showed.** `host add` said to wait for `cairn gc`, or to undelete. But the fill had listed the host's snapshots again, so neither did anything.

**Cause.** The refusal took every kept snapshot of a removed host for a forgotten one.

**Fix.** While any is listed it says to run `host remove` again.

**Test.** `the_advice_for_a_removed_hosts_name_holds_after_a_fill`.
