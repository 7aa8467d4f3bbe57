# `check` passes a snapshot whose trees are only in a lost pack

Scripts: `check-passes-trees-in-lost-pack`. Found by an independent test of disks, by a model.

**How it showed.** After a loss beyond parity and a new backup, an older snapshot's trees lay only in one surviving
shard. `check --read-data` exited 0 while `status` called the snapshot damaged. Two lost disks later it didn't restore.

**Cause.** `locate_needs` takes only rejected packs for missing.

**Fix.** None was tried yet.

**Test.** The script.

Open.
