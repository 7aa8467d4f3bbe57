# One lost tree stopped all erasure in the mirror, in silence

Scripts: `lost-tree-stops-mirror-erasure`. Found by an independent test of the mirror, by a model.

**How it showed.** Three pushes with `--purge --delay 0s` exited 0, and another host's forgotten data stayed.

**Cause.** A push that can't read a tree can't know what is needed, and it read trees only from the cluster.

**Fix.** It reads such a tree from the mirror; a tree's id vouches for its list of children. If data must still stay,
the push says why, and exits 3 with `--purge`. So it does if the bucket refuses a removal.

**Test.** `mirror::keeping::a_damaged_snapshot_that_is_undeleted_stays_and_holds_up_no_other_erasure`.
