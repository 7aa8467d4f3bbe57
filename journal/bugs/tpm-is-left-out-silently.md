# A guest's TPM was left out with exit 0

**Found by** an independent test, by a model.

**How it showed.** The restored guest got a new TPM, so a disk that was sealed to the old one couldn't be opened.

**Cause.** Only disks, the definition and the UEFI variables were saved. Shared folders, floppies, and USB and PCI devices were left out as silently.

**Fix.** The TPM's state [is saved and restored](../a-guest-is-more-than-disks.md), and each of the others is a flaw.

**Tests.** The two in `vm/restoring.rs` that begin with `a_tpms_`, and `stores::a_folder_that_the_hypervisor_shares_is_a_flaw_whether_the_guest_runs_or_not`. No real USB or PCI device was tried.
