# A lost TPM expired the saved one

Found by an independent test of guests, by a model. `virsh undefine` deleted a guest's TPM. The next backup exited 0, and retention expired the last snapshot that had it.

**Cause.** A missing file passed for a guest that has never run, and only disks were compared with the parent.

**Fix.** The TPM, the UEFI variables and a writable firmware are compared too, also with a parent from 0.7.0, and a new one ends no loss. [A guest is more than its disks](../a-guest-is-more-than-disks.md) has the design.

**Cost.** Removing a TPM on purpose takes `--accept-loss`, and so does one that was put back after a backup had missed it.

**Test.** `a_tpm_that_has_gone_is_a_loss_which_a_new_one_does_not_end`, in `vm/parts.rs`.
