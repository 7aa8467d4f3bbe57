# Trees that collection had moved crossed a slow link several times

Found by an independent test of the store, by a model.

**How it showed.** For 5 MB of trees, up to 5.5 times the bytes crossed a thin link, and at 500 kbit/s the restore never ended.

**Cause.** A host reads such trees by name. It asked one more node after 1, 3 and 7 seconds, however large the reply was, and all of them sent it.

**Fix.** The network counts a large reply's bytes as they arrive. The host asks another node, or gives up, only after a wait in which none came.
A first attempt went by the rate that reads of shards had measured. Their small samples overrated the link, and 1.8 times the bytes still crossed it.

**Test.** `links::a_second_holder_is_asked_only_once_nothing_crosses_the_link` in `cairn-store`.
