# An unchanged image passed without its backing or data file

**Found by** an independent test of virtual machines, by a model.

**How it showed.** The backup exited 0 if the image was unchanged since 0.5.0, or lay beyond the 32 KiB of paths that a record keeps.

**Cause.** Headers were seen only in files that were read, or that the parent's record named.

**Fix.** The first 4 KiB of an unchanged file are also read if its name ends like an image's. From level 6 a record also says whether it has all images. After one that doesn't, the start of every unchanged
file is read, whatever its name.

**Cost.** One more opening of each file, once after the level has risen, and in every backup of a job with over 32 KiB of such paths. Below level 6 an image with another name still passes in those two cases.

**Test.** `images::an_unchanged_image_that_the_parents_record_lacks_is_checked_too`.
