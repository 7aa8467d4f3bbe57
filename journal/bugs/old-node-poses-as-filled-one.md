# An old node can pose as one of the filled cluster

**Found** by an independent test of the mirror, by a model.

**How it shows.** After a fill, a node of the lost cluster runs at a new node's address. A host without a cache has its backup confirmed there.

**Why no small fix exists.** Such a host has only its credential, which a fill leaves as it was. It can't tell that case from one with no disaster, in which the old node has moved to that address, and must be accepted.
Only a new credential for each host could name the new cluster, and hosts are promised that they keep theirs. A host whose cache has seen the filled cluster says so with each request, and an old node's unchanged program refuses it.

**Test.** The expected failure `dev/open-bugs/cases/old-node-poses-as-filled-one`.
