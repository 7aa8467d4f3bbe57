# The guide's script for `--nbd` missed the writes after an external snapshot

**Found by** an independent test of virtual machines, by a model.

**How it showed.** The image got an overlay between two nights. The next backup exited 0 without the overlay's writes, and so did all later ones.

**Cause.** `qemu-nbd --bitmap` searches the backing chain, and exported a bitmap that had stopped recording. NBD doesn't tell where a bitmap lies, so Cairn can't see that.

**Fix.** The script adds a disabled witness beside each bitmap, as `cairn vm` does, and passes a bitmap only if the top image has its witness. The bitmap's own name wouldn't do, since libvirt gives an overlay an empty one.

**Cost.** Whoever copied the script must copy it again. Its first run then reads the whole disk.

**Test.** `images::the_guides_script_trusts_no_bitmap_from_before_an_external_snapshot`.
