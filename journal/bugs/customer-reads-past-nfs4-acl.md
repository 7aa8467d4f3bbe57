# A customer read past an ACL of NFS 4

**Found by** an independent test of `cairn serve` on NFS, by a model.

**How it showed.** A file of root's that the share refused them could be downloaded.

**Cause.** Only POSIX ACLs were heeded, and the mode's group digit showed the mask.

**Fix.** Such an ACL decides in place of the mode. A rule that has a name and no number counts only if it denies.

**Test.** `an_acl_of_nfs_4_decides_in_place_of_the_mode`.
