# With `-x`, a folder given to `--read-from` was saved empty

Found by an independent test of a host's backups, by a model.

**How it showed.** `backup -x /srv --read-from /srv/db=/mnt/snap/db` saved nothing of `/srv/db`, and exited 0.

**Cause.** The other folder's device was taken for a mount.

**Fix.** With `-x`, a path that the user has given a folder for counts as named. The first fix exempted every stand-in in the walk instead.
A second test showed that this missed a path below a mount, and let a job's own volume snapshots defeat `-x`.

**Test.** `mounting::one_file_system_keeps_no_backup_out_of_a_folder_that_it_was_told_to_read`.
