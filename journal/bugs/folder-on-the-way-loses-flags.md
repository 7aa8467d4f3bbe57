# A folder that had been only on the way was saved without its flags

Scripts: `folder-on-the-way-loses-flags`. Found by an independent test of the backup on the host, by a model.

**How it showed.** After a backup of `/srv/db/main`, backups of `/srv` had `db` without its `chattr` flags.

**Cause.** A folder on the way isn't asked for them, yet its entry got a stamp, so later backups took it over.

**Fix.** It gets no stamp.

**Test.** `a_folder_that_was_once_only_on_the_way_is_saved_with_its_flags` in `host/backup/src/tests/selecting.rs`.
