# An XFS that another machine had crashed kept its seal

**Found by** an independent test of the known issues, by a model.

**How it showed.** That machine mounted it between the check and the host's mount. The next backup kept the old bytes.

**Cause.** Cairn counted this kernel's mounts, but didn't ask whether its own had replayed the log.

**Fix.** A replay breaks the seal. A machine that crashes in that gap before it has written to the log leaves no sign, so no seal holds on a disk that others can write to (`no_seal_holds_on_a_disk_that_others_may_write_to`).

**Test.** `only_volumes_that_were_unmounted_cleanly_and_left_alone_keep_their_stamps`, in `crates/cairn/tests/guest/record/seals.rs`.
