# A customer's restore shut the web server out of the folders above a file

Found by an independent test, by a model, before the feature was released.

**How it showed.** A customer restored one file from a deleted `www`, which had had the mode 2750 and the web server's group. It came back as 2700 with the customer's group, and the task ended as `done`.

**Cause.** Groups were given back only at and below the paths that were asked for.

**Fix.** The folders on the way get theirs too, if they were missing. Those that exist stay as they are.

**Test.** `folders_that_come_back_on_the_way_to_a_file_get_their_group_too`.

## After a kill

**How it showed.** Groups are given back after the restore, so a worker that was killed gave none. A second run in the mode `missing` couldn't tell those files from ones that the customer had closed,
and ended as `done`.

**Fix.** The failed task's undo point lists the paths that it was to make, and its record has the time of its end. A restore of missing files first gives those paths their groups.
One that has changed since that time is left alone and named, and the task ends as `incomplete`. Without an undo point there is no such list, and the second run must use the mode `merge`.

**Test.** `a_restore_of_missing_files_finishes_what_a_killed_one_made_unless_the_customer_has_changed_it`.
