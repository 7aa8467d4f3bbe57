# A rehearsal's push took the real mirror

Found by an independent test of the known bugs, by a model.

**How it showed.** After `forget` and three purging pushes in a rehearsal, a snapshot that the real cluster listed was gone from its mirror, and the real cluster's pushes were refused for good.

**Cause.** Any successor could follow a predecessor's manifest, and a filled cluster is a successor.

**Fix.** A mirror belongs to the cluster that pushed last, through its recoveries. A node's certificate has the first ledger of a filled cluster, which tells the two kinds of succession apart. Any other relative needs `--take-over`, which also gives the mirror back. That costs one more step after a real fill, for which `status` asks.

**Test.** `a_filled_cluster_gets_the_mirror_only_when_it_is_told_to_and_the_original_can_take_it_back`.
