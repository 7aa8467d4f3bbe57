# A customer's restore shut the web server out of the folders above a file

Found by an independent test, by a model, before the feature was released.

**How it showed.** A customer restored one file from a deleted `www`, which had had the mode 2750 and the web server's group. It came back as 2700 with the customer's group, and the task ended as `done`.

**Cause.** Groups were given back only at and below the paths that were asked for.

**Fix.** The folders on the way get theirs too, if they were missing. Those that exist stay as they are.

**Test.** `folders_that_come_back_on_the_way_to_a_file_get_their_group_too`.
