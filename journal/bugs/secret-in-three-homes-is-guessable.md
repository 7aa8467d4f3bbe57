# Files in closed homes stayed open to guesses

Found by an independent test of hosts, roles and guards, by a model. Three scripts show it. In `secret-in-three-homes-is-guessable`, another
host confirmed a password that three closed homes had. In `moved-folder-stays-guessable` and `folder-closed-during-backup-stays-guessable`,
a file that had become closed kept its shared chunk for good.

**Cause.** What three owners had was shared on purpose, as common property. A shared chunk below a closed folder was then taken for such,
however it had got there.

**Fix.** Common property is gone. A small closed file that has a shared chunk is read again.

**Cost.** Each host stores its own copy of an application in closed homes, unless it passes `--share-closed-folders`.

**Test.** `closed_homes_share_nothing_however_many_owners_have_it` and `a_folder_that_takes_the_place_of_a_closed_one_becomes_private` in
`host/backup/src/tests/privacy.rs`.

A large file that is closed in these two ways keeps its short shared chunks until the weekly search.
