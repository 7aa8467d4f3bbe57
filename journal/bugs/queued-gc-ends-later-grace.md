# An earlier `gc --grace 0s` ended the grace of a later `forget`

Scripts: `queued-gc-ends-later-grace`, `new-leader-reapplies-grace`. Found by an independent test of the core, by a
model.

**How it showed.** A snapshot that was forgotten while such a `gc` waited its turn, or before it met a new leader,
couldn't be undeleted seconds later.

**Cause.** Every job emptied the trash when it began on a leader, by the grace period that it had been given long
before.

**Fix.** Only the caller of `gc` and the schedule empty the trash, once each. Resumed rounds and those for a change of
the code don't.

**Test.** `collection::grace::what_is_forgotten_after_a_collection_was_asked_for_keeps_its_grace`.
