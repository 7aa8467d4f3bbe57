# Steady changes to any host starve the whole fleet's expiry

**Found by** an independent test of overload, by a model. It is open.

**How it showed.** On 1,620,000 snapshots (planted by `cairn-lab wide plan`, one unchanged node on two cores), `policy set --host other` ran every 5.7 s,
for a host that has no snapshot. The scheduled expiry used a whole core of the leader for 326 s, expired nothing, and logged
"can't expire snapshots: others keep changing the policy or the list of snapshots". The round of collection waited for it. `status` said `healthy`, with no word of it.
Once the changes stopped, the next try expired 540,000 snapshots, 74 s after the failure. That was one run.

**Cause.** `retention::expire` judges the whole fleet inside `LedgerClient::decide`. Any command with `CHANGES_WHAT_IS_KEPT` (forget, undelete, holds, rules, lock) lapses every
open ticket (`changing.rs`, `first_current = next`), whichever host it concerns. Nothing gives the slow party precedence, so it never wins while changes come faster than one pass.
It gives up after 300 s, and `schedule.rs` tries again.

By the same code, not run: a fleet's `cairn forget --keep-…`, which takes 4 minutes at that size, loses to one change every 4 minutes.

**Load at which it begins.** Changes that come faster than one pass: one in 5.7 s sufficed at 1.6 million snapshots, where the manual gives a pass up to half a minute, as from a loop that sets or forgets host by host, or a panel.

**A way out.** Lapse a ticket only for the hosts that the change concerns, or commit the expiry host by host.

**Test.** `an_expiry_needs_one_pass_beside_changes_to_another_host` puts a hold on another host during each pass, and counts the passes. It is expected to fail.
