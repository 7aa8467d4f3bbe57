# A passing fault stopped the evening out for an hour

Found by the simulation.

**How it showed.** Seed 292 failed with "waited in vain until the planner is at rest", on the commit "Wait for nodes that are
down before gc gives up or a backup calls the store full". Later commits changed what each seed draws.

**Cause.** A shard of 2 MB began to cross a link that a fault had slowed, and was still on its way 40 s later. The leader took
the move back, as it should, and then planned none between those two nodes for an hour. The judge waits ten minutes.

**Fix.** The pause starts at five minutes, and doubles up to an hour. With that change alone, seed 292 passes on that commit.

**Cost.** A path that stays broken gets three more tries in its first hour and a quarter, and each may cost `healthy` a minute.

**Test.** `balancing::standstill::a_move_that_stood_still_is_soon_tried_again_and_then_ever_less_often`.

The log looked like a repair pass that hung, and the first guess was a lost wake-up in the disk's schedule.
