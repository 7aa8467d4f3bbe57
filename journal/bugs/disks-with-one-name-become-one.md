# Two disks with one name became one

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** One disk's drive and another's device had the same id. With `--qmp` the second took the first's place, and the backup exited 0.

**Cause.** The disks were collected in a map by that name.

**Fix.** The drive keeps the name, and the other disk gets its node's.

**Test.** `a_drive_and_a_device_with_one_id_are_both_saved`, in `crates/cairn/tests/vm/stores.rs`.
