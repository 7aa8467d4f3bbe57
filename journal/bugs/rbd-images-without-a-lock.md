# RBD images without a lock lost writes

**How it showed.** A program that wrote to an image with only the feature `layering` was stalled during a backup. Every later backup exited 0, and
restored up to 128 KiB of wrong bytes. Two such images that were being written were also saved at different moments. With `exclusive-lock`, neither happened.

**Cause.** Without the lock, a snapshot doesn't wait for a writer that hasn't heard of it. As far as the controls show, its queued writes then land in
the snapshot after Cairn has read it, and no later difference lists them. The check for writers asked only for the lock's holder.

**Fix.** The note of such an image matches no later backup, and the image is read twice. A running guest that has one is read through its QEMU.
Several are saved together only while no client has one open.

**Test.** `platforms::ceph::an_image_by_itself_is_saved_rightly_whatever_was_done_to_it`. It also renames an image out of its job, which used to
keep Cairn's snapshot for ever, since the record had the image's name and not its id.
