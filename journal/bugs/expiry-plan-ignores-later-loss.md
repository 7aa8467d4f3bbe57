# Expiry acted on a plan that a loss had overtaken

Found by an independent test of jobs and expiry, by a model.

**How it showed.** `forget --keep-last 1` stalled while a check found the newest snapshot damaged, and then forgot the only whole one.

**Cause.** Only commands with a ticket made other tickets lapse, and those that record damage have none.

**Fix.** The leader compares what is known of damage whenever it issues or takes a ticket, and any difference ends the tickets that rest on
reading. It goes by the state, so no command can be overlooked.

**Test.** `keeping::an_expiry_is_planned_again_if_a_pack_is_lost_meanwhile` in the simulation.
