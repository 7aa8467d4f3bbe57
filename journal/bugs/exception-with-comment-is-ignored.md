# An exception with a comment kept nothing

**Found by** an independent test of exclude files, by a model.

**How it showed.** After `*.db`, the lines `!shop.db #needed` and `! mail.db` left both files out, with exit 0.

**Cause.** Each is a valid name with a space in it.

**Fix.** A file of patterns may not have such an exception. Other patterns stay as they were: a wrong exclusion only saves more, and old snapshots' patterns must still be read.

**Test.** `an_exception_in_a_file_is_refused_if_a_space_or_a_comment_would_be_part_of_its_name`.
