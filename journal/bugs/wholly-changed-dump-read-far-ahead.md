# A wholly changed dump took more than 256 MiB

**How it showed.** An independent test, by a model, backed up dumps that had nothing in common with the last ones, to a cluster at 4+2. An optimised build peaked at 203 to 285 MiB on 32 cores, and at 143 to 148 on two.
Before streams were cut on several threads, that was at most 142 and 106.

**Cause.** Any stream with a parent was read up to two sections ahead. When most of it is new, the upload sets the pace, so the reserve and the upload's queues were full together.

**Fix.** The lead begins at nothing. It grows while less than a quarter of the bytes are new, and shrinks otherwise. So the other threads start after a quarter of the first section, and no longer at once.
A debug build's peak fell from 189-202 MiB to 143-148, in three runs each of a dump of 200 MiB. Neither an optimised build nor the time was measured.

The lead mustn't fall below the stock, or the writer would stand still over a thin link. A first attempt kept only that one number, and gained nothing: new bytes are counted by the batch, so each loss was cut short, and the lead grew between batches.

**What stays.** A dump that begins unchanged and then changes wholly has both full for a moment.

**Test.** `a_stream_is_read_far_ahead_only_while_little_of_it_is_new`.
