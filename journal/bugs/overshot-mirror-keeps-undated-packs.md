# A purge can't drop snapshots from a bucket that has overshot its quota

**Found** by an independent test of the mirror, by a model.

**How it shows.** Every purge exits 1, until the quota is raised above what the bucket holds.

**Why no fix exists.** Such a bucket takes no write, so its newest manifest can't change. To remove a pack that this names breaks the snapshots that it lists, and [races with the next push](deposed-purge-removes-needed-pack.md), which also takes in the packs of an interrupted one.
All else is removed already. The error says to raise the quota, and no longer advises a purge.

**Test.** The expected failure `dev/open-bugs/cases/overshot-mirror-keeps-undated-packs`.
