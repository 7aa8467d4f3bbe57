# A locked folder passed where the backup couldn't write

**Found by** an independent test of encrypted homes, by a model.

**How it showed.** Under a policy of version 1, a locked folder with only folders and symlinks was saved under scrambled names, with exit 0.

**Cause.** The test for the key makes a nameless file. Any error but `ENOKEY` counted as unlocked, also that of a read-only mount.

**Fix.** Such an error is no answer. The folder then counts as locked if all its names are long enough and in Base64, one has both cases, and no file in it opens.

**Test.** `a_locked_folder_is_named_even_if_it_has_no_files_and_may_not_be_written_to`.
