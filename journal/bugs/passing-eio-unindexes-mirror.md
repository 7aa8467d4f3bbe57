# A few seconds of EIO during a push took sound packs out of the mirror's index

Scripts: `passing-eio-unindexes-mirror`. Found by an independent test of disk faults, by a model.

**How it showed.** Reads of a folder's index and packs failed for 3 s. The push exited 0, sent everything again, and a forgotten snapshot didn't restore until the next push.

**Cause.** One EIO counted as damage. The segment was reported, dropped unread, and rebuilt from the headers that could be read at the first try.

**Fix.** EIO is a passing failure, which becomes damage only by [the rule for S3](rot-at-s3-stops-fill.md). A reported segment is read once more, and kept if it is sound.
To lose entries now takes three minutes in which both fail while other objects are read, and the next push still brings them back.

**Test.** `one_error_of_the_disk_is_no_proof_of_damage` and `a_push_keeps_a_reported_segment_that_can_be_read_again`.

**What is left.** The script `passing-eio-unindexes-mirror` now cuts the index's segments short, and fails one sound pack's reads during the push that rebuilds them.
That push exits 0 after one or two minutes, and a forgotten snapshot doesn't restore. EIO on sound segments, in place of the cut, did the same once in 185 s; five other such pushes hadn't ended after 225 s.
