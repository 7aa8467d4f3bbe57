# All index servers read a new segment at once

Found by an independent test, by a model. On 96 nodes, four backups had one node serve 1,546 reads. On 1,000, a backup of 20 MB didn't end.

**Cause.** Each server fetched the header and its blocks of each new segment, for each of its ranges, from the few nodes that hold the segment.

**Fix.** One node reads the segment and [hands out the slices](../index-on-many-nodes.md).

**Tests.** `a_segment_that_every_server_needs_is_read_from_the_store_once` and
`small_backups_cost_no_more_fetches_than_they_have_chunks_however_many_servers_there_are`.
