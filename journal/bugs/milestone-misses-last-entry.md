# A node's milestone could miss its last commit

Found by a trace of a failing test, by a model.

**How it showed.** On a busy machine, `old_copies::an_election_does_not_hide_one_lost_commit` failed once: a lone node went back by one commit, and didn't halt.

**Cause.** By reading, the task that writes the milestone wakes when the replica advances, and can run before Raft has noted that entry. It then wrote the new position with the entry before, and nothing more until the next commit. An election makes up for one position.

**Fix.** A milestone whose entry is behind its position is written again.

**Test.** The unit test of `node/milestone.rs`. The race itself wasn't reproduced.
