# At level 3, verdicts on wrong packs used up the holds

Found by a model, reading the code.

**How it showed.** In the simulation: after 256 verdicts, the admin's own `AddHold` was refused.

**Cause.** Under a lock at level 3, the check notes each pack with wrong bytes in a hold of its own, and a ledger has 256.

**Fix.** The leader refuses a verdict that would take one of the last 16. The check then says so. A pack without a verdict is found again, as under a leader of 0.3.0, and
the check has seen to it that no parent vouches for its chunks.

**Test.** `lock::at_level_3_verdicts_leave_room_for_the_holds_of_people`.
