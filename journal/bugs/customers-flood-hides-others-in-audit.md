# A customer's flood hid others in the audit record

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** 7,500 listings pushed out a neighbour's restore and an operator's download.

**Cause.** All persons of a server share one trail, which dropped its oldest read.

**Fix.** From level 6 it drops the oldest event of the person and action that have the most, judged by a sample of 128 events so that the cost doesn't grow with the trail.

**Test.** `a_persons_listings_push_out_no_other_reads_of_the_same_server`.
