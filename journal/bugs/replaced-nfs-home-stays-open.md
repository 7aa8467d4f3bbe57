# A replaced home on NFS stayed open

**Found by** an independent test of `cairn serve` on NFS, by a model.

**How it showed.** The home was made anew with the same inode, and the former customer's token downloaded the new one's files.

**Cause.** NFS gives no time of birth, which left only the inode.

**Fix.** For want of that time, an account notes the kernel's file handle, which holds the inode's generation. An account from before gets it when it is registered again.

**Test.** Only a script against a real NFS server.
