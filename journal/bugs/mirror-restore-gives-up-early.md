# A restore from S3 gave up too soon, or never

Scripts: `mirror-restore-gives-up-early`, `mirror-restore-never-gives-up`. Found by an independent test of the mirror in S3, by a model.

**How it showed.** Under 503s for 200 s, restores failed after 60 to 150 s, where commands wait five minutes. When S3 fell silent for good, a restore
neither ended nor said a word.

**Cause.** `ChunkReader::of_source` had a node's patience of 60 s. A silent request took minutes to fail, and so long a gap between failures began the count anew.
A fill, and a check's reads of whole objects, didn't wait at all.

**Fix.** The waiting moved down into `Site`, where every read passes. One count runs while no read works, not even of one byte that was read before, so a slow
line isn't taken for a silent one. Once it has run out, reads fail at once until that byte can be read again.

A write that got no answer waited for half an hour however small it was, and a push tried it 30 times. A small one now gets two minutes, as in a folder.
A pack [is begun again](unanswered-pack-stalls-push.md).

**Test.** `a_reader_outlasts_an_outage_of_under_five_minutes`, `a_reader_gives_up_after_five_minutes_in_all_and_works_again_once_the_server_does`
and `a_small_write_that_gets_no_answer_fails_within_minutes`.
