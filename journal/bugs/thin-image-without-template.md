# A thin clone was saved without its template, with exit 0

**How it showed.** A backup of a folder of qcow2 clones exited 0, and no restored image could be opened, since their backing file lay elsewhere.

**Cause.** Nothing knew that one file can need another.

**Fix.** The first bytes of each file are inspected as they are read. After the walk, each qcow2 image whose backing file isn't in the new tree is a flaw. The record lists these images, so that
the next backup judges them without reading them. A second read of each header was rejected, since it would cost a spinning disk a seek for each file. So was withholding their stamps, which would read idle images every time.

**What is left.** An image is unknown until it is read under its present path. External data files of qcow2, and the parents of other formats, aren't looked for.

**Test.** `a_plain_backup_names_a_thin_image_whenever_its_backing_file_is_left_out`.
