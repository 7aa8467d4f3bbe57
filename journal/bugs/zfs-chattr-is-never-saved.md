# `chattr` on ZFS was never saved

**Found by** an independent test of hosts' backups, by a model.

**How it showed.** A file that was made immutable kept its old flags in all later snapshots.

**Cause.** On ZFS that moves no ctime.

**Fix.** There the flags of each unchanged file are compared with the saved ones, which costs a second `statx`. Those of folders are always read.

**Test.** `what_changes_without_a_timestamp_is_read_again`, in `crates/cairn/tests/guest/zfs.rs`.
