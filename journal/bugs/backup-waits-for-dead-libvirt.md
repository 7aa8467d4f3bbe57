# A backup waited for a dead libvirt

**How it showed.** When libvirt's daemon was killed during a backup, the backup didn't end. An independent test, by a model, found it.

**Cause.** It had heard its keeper's last word, and then read on until the keeper's end. But a keeper tries for ten minutes to release its guest.

**Fix.** Nothing is read after the last word.

**Test.** `a_backup_doesnt_wait_for_a_dead_libvirt_but_its_keeper_does`, in `crates/cairn/tests/vm/libvirt.rs`.
