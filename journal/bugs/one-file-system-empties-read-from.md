# With `-x`, a folder given to `--read-from` was saved empty

Found by an independent test of a host's backups, by a model.

**How it showed.** `backup -x /srv --read-from /srv/db=/mnt/snap/db` saved nothing of `/srv/db`, and exited 0.

**Cause.** The other folder's device was taken for a mount.

**Fix.** `-x` doesn't apply to a path that the user has given a folder for. It still applies to the mounts inside that.

**Test.** `mounting::one_file_system_keeps_no_backup_out_of_a_folder_that_it_was_told_to_read`.
