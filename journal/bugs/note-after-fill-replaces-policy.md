# After a fill, the advice of `status` shortened the retention policy

Found by an independent test of `cairn init`, by a model, before the note's release.

**How it showed.** A fill brought 30 daily snapshots as the rule, and `status` said that no policy was set. Its command would have kept 7.

**Cause.** One note stood for both a lack of rules and a lack of a schedule, and a fill brings only the rules.

**Fix.** Paused rules have a note of their own, whose command changes no rule.

**Test.** `a_cleared_policy_shows_a_hosts_own_rules_as_paused_until_a_rule_is_set`.
