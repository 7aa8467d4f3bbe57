# `status` said that every node answers while all voters were off

**Found by** a test of the operator's tools, by a model.

**How it showed.** Only a restarted follower was up.

**Cause.** Its map was still empty, and so had no silent member.

**Fix.** A map without members is passed over.

**Test.** `operations::status_does_not_say_that_every_node_answers_if_only_a_restarted_follower_does`.
