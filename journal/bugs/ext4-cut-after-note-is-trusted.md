# A crash of ext4 passed for a clean restart

Scripts: `ext4-cut-after-note-is-trusted`. Found by an independent test of the known bugs of hosts, by a model.

**How it showed.** After the note of shutdown, ext4 updated its superblock, a program overwrote a file, and the power
failed. Later backups kept the old bytes, with exit 0.

**Cause.** The evidence of a clean unmount was the superblock's total of bytes written, which a freeze and an hourly
update also bring up to date.

**Fix.** The note and `cairn-mounts.service` are gone, and every new mount counts as a crash. `cairn note-mounts` only
warns, so that units which operators wrote themselves don't fail at boot.

**Test.** `each_new_mount_has_every_file_read_once` in `host/backup/src/tests/volumes.rs` states the rule. It passed
before too, since it leaves no note. Only the script shows the bug, as the code that it needs is deleted.

**Cost.** The first backup after each restart reads all of an ext4, as in 0.2.0. **Rejected on paper.** The flag for
recovery and the journal's sequence are reset by `fsck` and the mount before any unit runs. Remounting read-only at the
note would be exact, but fails while the journal's daemon has files open.

A note that is taken after the unmount has no such gap, and has since removed that cost: see [seals](../seals.md).
