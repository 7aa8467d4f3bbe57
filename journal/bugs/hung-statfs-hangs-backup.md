# One unanswered request for free space hung a backup

Found by an independent test, by a model.

**How it showed.** A FUSE server left one `statfs` unanswered. After 240 s there was no snapshot. 200 files had made 406 such requests.

**Cause.** To see which pages of a file were cached, the backup asked for the kind of its file system, with no time limit.

**Fix.** The pass knows the kind already, and passes it in. The calls that remain for folders, the top of a share among them, and those for a time of birth, are timed like reads. The latter start no automounter any more.

**Test.** `share::a_server_is_not_asked_for_its_free_space_for_each_file`, and `a_share_that_leaves_the_first_question_after_the_probes_unanswered_is_named` beside it.
