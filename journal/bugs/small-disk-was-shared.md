# A small disk had shared chunks

**Found** by an independent test, by a model, before any release had it.

**How it showed.** A second host saved the same disk of 128 KiB over NBD, and sent 331 bytes. So it could test guesses at it. As a closed file of that size it would have been private.

**Cause.** Images always took the rule for large closed files.

**Fix.** They ask the same function as files do, with the disk's size.

**Test.** `a_disk_that_is_as_small_as_a_private_file_shares_no_chunk`.
