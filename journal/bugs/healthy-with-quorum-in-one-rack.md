# `status` claimed a rack that held most voters

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** With racks of 3, 1 and 1 nodes it said `healthy` and `layout_bears_domain`. Without the large rack nothing
worked.

**Cause.** Only the data was asked about.

**Fix.** `layout_bears_domain` also needs the voters to fit, and the text says what to add.

**Test.** `operations::a_layout_bears_no_domain_if_one_has_most_of_the_voters`.

Three voters would bear that rack, but only one node, where the data bears two. So five stay.
