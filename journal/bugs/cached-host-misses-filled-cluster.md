# A host with a cache missed a filled cluster

**Found** by an independent test of the mirror, by a model.

**How it showed.** The new cluster's first node had the address of the lost cluster's second. Every backup said that it couldn't reach the cluster.

**Cause.** The cache's entry for that address demands the old node's number, and it hid the credential's entry, which takes any node.

**Fix.** A client tries the credential's addresses too, after all the cached ones.

**Test.** `a_host_finds_a_node_that_has_another_number_than_its_cache_says`.
