# A restored guest lost its encryption, was refused, or ran on its old disk

**Found by** an independent test, by a model.

**How it showed.** A disk under LUKS came back in the clear without a word. libvirt refused a `<shareable/>` disk that had become qcow2. A guest that was asleep under `virsh managedsave` woke on its ruined disk,
though its definition named the restored one.

**Cause.** The restore rewrote the definition without regard to what that meant, and never asked libvirt about the guest.

**Fix.** It [names each change](../a-guest-is-more-than-disks.md), keeps a shared disk raw, and withholds the definition of a guest that is asleep.

**Tests.** `vm/restoring.rs`.
