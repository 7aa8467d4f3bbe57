# `--delete` emptied a home that was encrypted with fscrypt

Also: `delete-wipes-home-that-was-locked`. **Found by** an independent test of restores, by a model.

**How it showed.** The home was locked at the restore, or had been at the backup. `--delete` removed all of its files, also those that no backup had. A locked folder of only folders and symlinks was saved with exit 0.

**Cause.** Without its key a folder lists scrambled names, which can still be removed. Both commands took them for the real ones, so no name, flaw or pattern matched.

**Fix.** Both ask whether an encrypted folder has its key. If not, the backup names it as unreadable, and `--delete` spares and names it. In an older snapshot, a file that failed with `ENOKEY` spares the folder above its scrambled names.

A key of the first version of policies may lie in any process's keyring, where no call finds it. There the test is to open a nameless file, which takes the right to write. A backup without that right goes on as before.

**Cost.** One more `statx` for each folder that is listed.

**Test.** `reading::keeping::nothing_is_deleted_for_the_scrambled_names_of_a_locked_folder` and `a_flaw_with_a_scrambled_name_stands_for_its_whole_locked_folder`.
