# A drain removed a member without which nothing could be confirmed

**How it showed.** An independent test, by a model, drained the witness while one site was away. The command asked nothing and exited 0, and no backup was confirmed until the site returned.

**Cause.** The leader removed a drained node if most of the members were up before the step, and didn't ask how it would be afterwards. It couldn't step back, since each change of the members needs most of them.

**Fix.** A drained node that is up stays a member until the others that are up are most without it. That holds in clusters without sites too. Draining the only witness also takes consent.

**Tests.** `sites::a_drained_node_stays_for_as_long_as_the_others_that_are_up_are_too_few` in `dev/sim`, and `the_guide_for_two_sites_works` for the consent.
