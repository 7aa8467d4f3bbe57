# The manual didn't say that a bitmap can block a resize

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** After a crash of QEMU, `virsh blockresize` failed until the next backup.

**Cause.** QEMU resizes no image with an inconsistent bitmap.

**Fix.** The manual names `vm drop-bitmaps` for this.

**Test.** None, as only the manual has changed.
