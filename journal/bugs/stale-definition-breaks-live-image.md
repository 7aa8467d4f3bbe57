# A stale definition's backup broke the live image

**Found by** an independent test of guests under faults, by a model.

**How it showed.** A guest stayed defined on its old hypervisor. That one's backup added a bitmap to the image that the guest was running from, and exited 0. After the guest's shutdown the image didn't open.

**Cause.** Cairn trusted the lock of every image file, though many shares don't pass locks on.

**Fix.** A stopped guest's image is written only [where this machine alone has it](../guests-that-move.md). Elsewhere an image without a bitmap is read whole after each change, and `vm drop-bitmaps` needs the guest running.

**Test.** `a_stopped_guests_image_that_another_qemu_has_is_not_written_to`, in `crates/cairn/tests/vm/moving.rs`. No real share was tried.
