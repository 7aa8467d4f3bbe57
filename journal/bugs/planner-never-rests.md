# In one seed the planner never comes to rest

Open. Found by the simulation.

**How it showed.** Seed 292 failed with "waited in vain until the planner is at rest", on the commit "Show leaving disks from the start, and watch every
call to a disk" with the fixes of the store's and collection's patience. The other 799 of seeds 0 to 799 passed. Later commits changed what each seed draws.

**Cause.** Not looked into, so it may be the judge's fault.

**Fix.** None was tried yet.

**Test.** None.
