# A share's file that was replaced by a longer one was saved cut to its old size

Found by an independent test of backups from shares, by a model.

**How it showed.** On sshfs at its defaults, a file of 3,000 bytes was replaced by one of 5,000 after its folder was listed. The snapshot had the first 3,000 new bytes, with exit 0.

**Cause.** The kernel answered `fstat` from its cache. That agreed with the listing, and ended each read at the old size.

**Fix.** On a share, the status after the opening and the one after the reading come from the server, by `AT_STATX_FORCE_SYNC`.

**Cost.** Two more requests for each file that is read from a share. One that a shorter file replaces while it is read is named more often, where the server answers for the path.

**Test.** `displacing::a_file_that_is_replaced_on_a_share_is_not_cut_to_the_size_that_the_mount_has_cached`.
