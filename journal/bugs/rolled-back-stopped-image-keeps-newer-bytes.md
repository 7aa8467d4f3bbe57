# A stopped guest's image that went back kept its newer bytes

Found by an independent test of the fixes to guests, before their release, by a model.

**How it showed.** An image on a block device, or one that another program had open, was put back to an earlier copy. Later backups exited 0 with the discarded blocks.

**Cause.** Since such an image gets no new bitmap, a snapshot named its parent's bitmap even if that had marks. The earlier copy had the same bitmap with fewer.

**Fix.** Only an empty bitmap is carried on, as in 0.5.0. Otherwise the next change costs a full read.

**Test.** `moving::a_stopped_guests_image_that_takes_no_bitmap_is_saved_rightly_after_it_goes_back`.
