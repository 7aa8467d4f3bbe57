# A token for one folder restored through a symlink

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** A folder within the token's had become a symlink to elsewhere in the home. A restore `without_undo` overwrote and deleted files there, and was `done`.

**Cause.** Only the code that saves an undo point looked for symlinks.

**Fix.** Every restore in place is refused if a folder that it would pass through is a symlink. The engine follows none for a customer, so one that is made later fails its folder. A copy's folder is made without following any.

**Test.** `a_token_for_a_folder_changes_nothing_outside_it_and_opens_nothing`.
