# A few seconds of EIO during a push took sound packs out of the mirror's index

Found by an independent test of disk faults, by a model.

**How it showed.** Reads of a folder's index and packs failed for 3 s. The push exited 0, sent everything again, and a forgotten snapshot didn't restore until the next push.

**Cause.** One EIO counted as damage. The segment was reported, dropped unread, and rebuilt from the headers that could be read at the first try.

**Fix.** EIO is a passing failure, which becomes damage only by [the rule for S3](rot-at-s3-stops-fill.md). A reported segment is read once more, and kept if it is sound.

**Test.** `one_error_of_the_disk_is_no_proof_of_damage` and `a_push_keeps_a_reported_segment_that_can_be_read_again`.

**It came back** when the segments were cut short, or failed for minutes, and one sound pack's reads failed during the rebuild. That push exited 0 too.
A pack that only fails is now told from one that is missing or wrong. The push leaves a note beside it, commits, and fails with the pack's name, as does each later one
until the pack is read or gone. `--anew` after a lost catalogue deleted such a pack, and now keeps it.
We ruled out refusing the commit: a volume that is lost for good would then keep every new snapshot out of the mirror.

**What was left.** Until the next push that could read the pack, `restore --mirror` still missed its chunks, and after the loss of the cluster that push never comes.
A reader that doesn't find a chunk, or only bad copies, now reads the headers of the packs that have such a note (`mirror/src/unindexed.rs`). A restore from a sound mirror makes no further request.

**Tests.** `every_push_fails_while_the_index_lacks_a_pack_that_only_failed_to_be_read`, `a_push_that_makes_the_list_of_packs_anew_keeps_those_that_fail_to_be_read`,
and against a false alarm `a_rotten_pack_that_the_index_knows_fails_no_push`.
