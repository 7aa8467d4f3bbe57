# UEFI variables that weren't in a file were left out without a word

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** With `<nvram type='network'>` the snapshot had no `nvram`, and the backup exited 0.

**Cause.** The definition's reader knew only paths of files, and took anything else for none.

**Fix.** Variables on a block device are saved, and any others are a flaw.

**Test.** `each_store_that_is_no_disk_is_found`, in `crates/host/guests/src/definition.rs`.
