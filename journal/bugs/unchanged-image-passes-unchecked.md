# An unchanged image passed without its backing or data file

**Found by** an independent test of virtual machines, by a model.

**How it showed.** The backup exited 0 if the image was unchanged since 0.5.0, or lay beyond the 32 KiB of paths that a record keeps.

**Cause.** Headers were seen only in files that were read, or that the parent's record named.

**Fix.** The first 4 KiB of an unchanged file are also read if its name ends like an image's. Reading every file's would undo the skipping of unchanged ones, so an image with another name still passes in those two cases.

**Test.** `images::an_unchanged_image_that_the_parents_record_lacks_is_checked_too`.
