# The hold on a last copy ended with time

Found by an independent test of the known bugs of hosts, by a model. A folder was emptied and nobody reacted. On day 32 its last copy
expired, and the flag ended.

**Cause.** A hold lasted for the policy's longest period, by design.

**Fix.** A hold has no time limit. That of two overlapping runs ends when the size is back.

**Cost.** A held snapshot takes its space, and keeps what was deleted, until someone accepts the loss.

**Test.** `neither_time_nor_damage_nor_a_wrong_clock_ends_a_hold` in `upkeep/src/retention/holds.rs`, and the seeded months in
`host/series/src/tests/months.rs`, whose checker no longer excuses an old loss.
