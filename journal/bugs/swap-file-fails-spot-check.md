# A swap file failed the spot check

**How it showed.** An independent test, by a model, backed up a folder with a swap file in use. A later backup exited with 3, and told the operator to check the disk and to use `--force`.

**Cause.** The kernel writes to swap files, and to the quota files of ext4, without moving a timestamp. The spot check took that for a write to the raw disk.

**Fix.** A difference doesn't count in a file with the header of either kind. Unlike `/proc/swaps`, the header also shows in a volume's snapshot and after `swapoff`.

**Test.** `swap_files_and_quota_files_raise_no_alarm` in `cairn-backup`.
