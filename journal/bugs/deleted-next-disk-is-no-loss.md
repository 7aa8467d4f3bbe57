# A disk for the next start that went unused was no loss

**Found by** an independent test of the fixes for guests, by a model.

**How it showed.** An image was saved as `vda-next.raw`, and was deleted before any restart. Backups said nothing, and the only snapshot with it expired. No release had this.

**Cause.** That it had become `vda.raw` was inferred from the two sizes.

**Fix.** Each disk's note has a digest of its image's path. `DISK-next.raw` is no loss only if one of tonight's disks has that image, and hasn't fallen from its size. The real path was rejected, since a logical volume's changes with a reboot.

**Cost.** An image that is also moved, or gets an overlay, between the two backups is a loss to accept.

**Test.** `a_disk_that_was_to_replace_another_is_a_loss_if_it_goes_unused`.
