# Two mirrors at one address counted as one

Found by an independent test of the mirror, by a model.

**How it showed.** With buckets of one name at two servers, and no keys on the nodes, only one was told of an erasure, which exited 0. So it was with two disks that are mounted in turn. `erase` also exited 0 if any mirror but the one in `status` wasn't told.

**Cause.** The ledger knew a mirror by its address.

**Fix.** Each mirror gets an id, and the ledger keeps a mirror that another has displaced as `URL?id=ID`. A mirror counts as told only if the place has its id. `erase` exits 3 for each that isn't told. Since nothing shows that a mirror
has ceased to exist, `cairn mirror forget` records that.

**Left.** A copy of a mirror has its id. Only the nodes' own keys tell the two apart, if they share an address.

**Test.** `an_erasure_is_complete_only_once_each_of_the_mirrors_at_one_address_is_told`.
