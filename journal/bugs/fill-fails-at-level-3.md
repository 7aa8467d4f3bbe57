# A fill fails on a cluster that is held at level 3

Open.

Scripts: `fill-fails-at-level-3`. Found by an independent test of the mirror in S3, by a model.

**How it showed.** A cluster of 0.3.0 was upgraded during its fill, with the level held. `mirror fill` then said that it needs level 4.

**Cause.** `fill` submits `Command::Inherit` at any level.

**Fix.** None was tried yet. Without that command the fill misses revocations since `init --mirror`, so it should then name them and exit 3.

**Test.** Only the script.
