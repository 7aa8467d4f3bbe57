# The end of a log undeleted the wrong snapshots in a recovery

Found by a reading of the code, by a model.

**How it showed.** In a test of the state machine, a deposed leader's entries undid a later forgetting that they had never seen. And an undelete at the end of a lagging node's log was lost, if the forgetting stood there too.

**Cause.** The merge inferred an undelete from the log's length, and saw only snapshots that the node hadn't listed before.

**Fix.** The node says which forgettings its entries undo, each by its position and time.

**Test.** `fourth::the_end_of_a_log_undeletes_only_the_forgetting_that_it_has_seen`.
