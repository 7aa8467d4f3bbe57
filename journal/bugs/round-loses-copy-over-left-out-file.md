# A round lost a file that was copied over one left out by its size

**Found by** an independent test of hosts' backups, by a model.

**How it showed.** Under `--exclude-larger-than`, a file was copied over a large one during a backup, and then removed. The snapshot had neither name, and the backup exited 0.

**Cause.** The large file had no entry, and a write to it doesn't change its folder. So the [round](../rounds.md) didn't list that folder, while it dropped the name that had gone.

**Fix.** Under that option, a round lists the pinned folders, as a guided first look does. A guided recheck does too, since the last round may have dropped the source.
Leaving to the search whenever the journal names such a file would have come too late, and a busy disk image would have ended all rounds.

**Test.** `a_copy_over_a_file_that_was_left_out_by_its_size_is_found`, in `crates/host/backup/src/tests/rounds.rs`.
