# A customer's restore shut the web server out of the folders above a file

Found by an independent test, by a model, before the feature was released.

**How it showed.** A customer restored one file from a deleted `www`, which had had the mode 2750 and the web server's group. It came back as 2700 with the customer's group, and the task ended as `done`.

**Cause.** Groups were given back only at and below the paths that were asked for.

**Fix.** The folders on the way get theirs too, if they were missing. Those that exist stay as they are.

**Test.** `folders_that_come_back_on_the_way_to_a_file_get_their_group_too`.

**Still open.** Groups are given back after the restore, so a worker that is killed gives none. A second run in the mode `missing` can't tell those files from ones that the customer closed,
and ends as `done`. That needs a record of what the first run was to make. Script: `killed-restore-loses-group`.
