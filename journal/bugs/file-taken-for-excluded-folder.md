# A file was dropped without a word if a pattern for folders matched its name

**Found by** an independent reading of the guided walk, by a model.

**How it showed.** Under `--exclude cache/`, a file called `cache` was moved during a backup, into a folder that had had its turn. The snapshot had it under neither name, and the backup exited 0. Any other error of `stat` on that file was as silent.

**Cause.** If the type of a name wasn't known and its `stat` failed, the walk took it for the excluded folder. That was meant for file systems whose listings give no types, but a guided backup has no types either in the folders that it doesn't list.

**Fix.** The exception is gone. Such a name is sought if it has gone, and is otherwise reported.

**Cost.** Where listings give no types, an excluded folder that can't even be looked at is reported. A pattern without the last slash leaves it out unasked.

**Test.** `a_file_that_moves_is_sought_though_a_folder_of_its_name_would_be_left_out`, in `crates/host/backup/src/tests/misleading.rs`.
