# `policy clear` showed rules that no longer applied

Found by an independent test, by a model.

**How it showed.** A job's own rules were listed under "keep every snapshot", and the manual said only that the policy was off.

**Cause.** The command ends the schedule, and leaves own rules stored.

**Fix.** They are shown as paused, with what revives them. Dropping them was rejected: the next fleet's policy would then expire a host's years of history that its own rules had kept.

**Test.** `a_cleared_policy_shows_a_hosts_own_rules_as_paused_until_a_rule_is_set`.
