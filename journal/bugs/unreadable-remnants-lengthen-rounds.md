# Chunks that couldn't be read lengthened every round in a full store

**Cause.** Batches of lost packs were sized by their needed chunks, most of which can't be read once a round has copied the others. Each batch read the whole index, and raised a fence.
An earlier fix put a batch of garbage after each futile one, which freed space sooner and shortened nothing.

**Fix.** Unless all lost packs fit at once, one batch first reads them and copies nothing. Later batches are sized by what it could read. That replaces the rule about futile batches, and costs a
second read of what is readable, in a store that is short of room.

**Test.** `remnants_that_cannot_be_read_do_not_lengthen_every_round`.
