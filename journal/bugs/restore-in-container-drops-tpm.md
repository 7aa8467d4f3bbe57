# A restore in a container gave the TPM to nobody

Found by an independent test of guests, by a model. In `restore-in-container-drops-tpm` and `restore-in-container-loses-tpm`, a container had libvirt's socket but not its folder of TPMs. The restore made
that folder in the container, and exited 0. The guest then got a new TPM.

**Cause.** The restore checked only its own write.

**Fix.** It makes the folder only if it sees libvirt's folder of guests, in the same mount as the folder above, and it refuses another machine's libvirt. Otherwise it exits 3.
Never making the folder would fail each restore onto a new hypervisor.

**Cost.** A container whose own image has libvirt's folders still passes for the hypervisor.

**Test.** `a_restore_that_cannot_see_libvirts_folders_does_not_claim_to_have_given_it_the_tpm`, in `vm/parts.rs`.
