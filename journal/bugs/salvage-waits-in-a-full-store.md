# Salvage waits without end in a full store

**Found** by seed 9579 of the simulation, which replays on commit 549af783.

**How it showed.** After the storm, two crashed backups stayed `awaiting salvage`. The leader logged "salvage must wait", with the advice to add a node or collect garbage.

**Cause.** Salvage needs room for what it writes, and found none. Nobody has traced why the reserve didn't cover that, or whether the simulation should have made room first.

**Open.** It has no scripted test.
