# A moved guest's stale copy passed its check in four ways

**Found by** an independent test of virtual machines, by a model.

**How it showed.** The copy became `latest` and expired the real snapshots if it was a block device, if the real disk was one or lay on the network, if the guest also had a shared image, or if its backup began during the real one.

**Cause.** [The check](stale-guest-becomes-latest.md) passed where it had no time to compare, took the latest time of all disks, and saw only the parent.

**Fix.** Each disk's note names its member. After another member, a stopped guest needs proof for each disk, also against snapshots that overlapped the parent. A guest with a device that is moved and stays off needs `--force` once.

A copy that is saved during the *first* real backup can't be told from the guest yet. So a member that finds, after its commit, that another has since saved a stopped copy saves the guest once more.
That missed a copy whose backup also ends later. From level 7, `latest` [takes the running guest's](../places-of-a-guest.md) of two snapshots that overlap, and the second backup matters only below that level. Refusing it while the ledger lists an earlier writer of the series was built and dropped, since that list also has writers that have ended.

**Test.** The three tests in `vm/libvirt.rs` that begin with `a_copy_`, and `places::latest_is_the_running_guest_though_a_stopped_copys_backup_began_and_ended_later`.
