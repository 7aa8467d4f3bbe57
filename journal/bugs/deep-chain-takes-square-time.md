# A deep chain of folders took time in the square of its depth

Scripts: `deep-chain-takes-square-time`. Found by an independent test of roles and guards, by a model.

**How it showed.** A chain of 30,000 folders with a small file in each was cut off unfinished after 61 s. Side by side
they took 3 s.

**Cause.** Each file that was read built its whole path, to name its version in the log of a stopped backup.

**Fix.** Each folder has a hash of its path, made from its parent's. In a debug build the chain takes 7 s, and the flat
tree 4 s.

**Test.** Only the script, since nothing but the time differs.

Depth still costs collection about 6 ms a level. A mark goes down one level in each wave, and a wave is two calls to every worker, a lookup and a read.
A tree's id is known only once its parent has been read, so no number of workers shortens a chain. The time is linear, and all chains share the waves, so only the deepest counts: three minutes for 30,000 levels.
