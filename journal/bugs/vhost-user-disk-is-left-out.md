# A vhost-user disk was left out without a word

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** With `--qmp`, a guest's vhost-user-blk and virtio-pmem disks were missing from a backup that exited 0.

**Cause.** Cairn took `query-block` for the list of all disks, but that has only QEMU's own drives.

**Fix.** Cairn also looks through the guest's devices. Each that holds data without a drive is a flaw, unless `--skip-disk` names it. The other disks are still saved.

**Test.** `a_store_without_a_drive_is_a_flaw`, in `crates/cairn/tests/vm/stores.rs`.
