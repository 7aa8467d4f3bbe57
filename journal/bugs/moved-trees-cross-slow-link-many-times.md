# Trees that collection had moved crossed a slow link several times

Found by an independent test of the store, by a model.

**How it showed.** For 5 MB of trees, up to 5.5 times the bytes crossed a thin link, and at 500 kbit/s the restore never ended.

**Cause.** A host reads such trees by name. It asked one more node after 1, 3 and 7 seconds, however large the reply was, and all of them sent it.

**Fix.** It asks another, or gives up, only when a read of a shard of that size would: by the link's measured rate, and within the budget for second reads.

**Test.** `links::a_second_holder_is_not_asked_while_a_large_reply_may_be_crossing_the_link` in `cairn-store`.
