# `status` called spot checks behind that had been made

**Found** by an independent test, before any release had it.

**How it showed.** Each guest of a weekly job was seven days behind, though every check was made.

**Cause.** A guest's record is written before its late check, and `status` measured from that record's time.

**Fix.** For a guest it measures from the start of the run before. A check that isn't made therefore shows one backup later.

**Test.** `a_late_check_counts_only_once_it_is_made_and_a_difference_saves_a_new_snapshot`.
