# Steady changes to any host starve the whole fleet's expiry

**Found by** an independent test of overload, by a model.

**How it showed.** On 1,620,000 snapshots (planted by `cairn-lab wide plan`, one unchanged node on two cores), `policy set --host other` ran every 5.7 s,
for a host that has no snapshot. The scheduled expiry used a whole core of the leader for 326 s, expired nothing, and logged
"can't expire snapshots: others keep changing the policy or the list of snapshots". The round of collection waited for it. `status` said `healthy`, with no word of it.
Once the changes stopped, the next try expired 540,000 snapshots, 74 s after the failure. That was one run.

**Cause.** `retention::expire` judges the whole fleet inside `LedgerClient::decide`. Any command with `CHANGES_WHAT_IS_KEPT` (forget, undelete, holds, rules, lock) lapses every
open ticket (`changing.rs`, `first_current = next`), whichever host it concerns. Nothing gives the slow party precedence, so it never wins while changes come faster than one pass.
It gives up after 300 s, and `schedule.rs` tries again.

By the same code, not run: a fleet's `cairn forget --keep-…`, which takes 4 minutes at that size, loses to one change every 4 minutes.

**Load at which it begins.** Changes that come faster than one pass: one in 5.7 s sufficed at 1.6 million snapshots, where the manual gives a pass up to half a minute, as from a loop that sets or forgets host by host, or a panel.

**Fix.** The leader notes which hosts each change concerns. A change that only forgets snapshots lapses only if a change concerned one of their hosts, or the whole fleet.
Hosts are judged apart, so the outcome is the same as if the expiry had come first. A command whose hosts are in any doubt concerns all. Nothing new is stored or sent.

To give the slow party precedence was rejected: a hold would wait behind the expiry that it is meant to stop.

**Cost.** The leader looks up each snapshot that a change names once more.

**Still open,** as `change-to-one-host-holds-up-all-expiry`. An expiry is one change, so steady changes to hosts that do have snapshots to expire still hold up all others. The schedule could judge and commit
a range of hosts at a time. A ticket also still lapses after 1,024 changes of any kind within one pass.

**Tests.** `an_expiry_needs_one_pass_beside_changes_to_another_host`, and for the other side `an_expiry_judges_again_after_any_change_that_concerns_one_of_its_hosts`.
`a_change_to_one_host_does_not_hold_up_the_expiry_of_another` is expected to fail.
