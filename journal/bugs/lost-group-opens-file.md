# A user's restore opened a file to another group

**Found by** an independent test of restores, by a model.

**How it showed.** A file of mode 0640 whose group the user isn't in came back with her own group, and 0640.

**Cause.** Only root's restore took the group's rights off after a failed `chown`.

**Fix.** Every restore does.

**Test.** `reading::accounts::a_file_that_loses_its_group_gives_the_new_one_no_right`. `another_user_gets_the_files_but_no_set_id_program` expected the old mode, 0751, and now expects 0711.
