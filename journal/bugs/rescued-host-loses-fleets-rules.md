# A rescued host's new rule replaced the fleet's

Found by an independent test of retention, by a model.

**How it showed.** After a removal was taken back, `policy set --host h --keep-yearly 7` gave only that rule, where it had once added to the
fleet's.

**Cause.** Such a host has empty rules, which keep everything, and the command built on those.

**Fix.** The first rules of a host that has none begin as the fleet's, without their `--end-after`.

**Test.** `keeping::a_rescued_hosts_first_rules_begin_as_the_fleets`.
