# A push waited 30 minutes for a pack that S3 never answered for

Found by an independent test of the mirror in S3, by a model.

**How it showed.** S3 took one pack and gave no answer, though it would have answered a second try.

**Cause.** The library shows no progress of an upload, so a large write got the time that the thinnest line needs.

**Fix.** A large write gets four times as long as the slowest before it, and two minutes at least. Each further try gets four times the last, up to 30 minutes.
On a line where a pack takes over two minutes, a node's first packs of a push are thus sent in vain for up to ten.

**Test.** `a_large_write_that_gets_no_answer_is_begun_again_and_given_longer_each_time`.
