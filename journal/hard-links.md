# Keeping hard links one file

## The problem

Each name of a file is read by itself. The same bytes may become private chunks under one name and shared ones under another, or keep
last night's cuts and patches under only one. A restore joined two names if their chunks or their stamps were equal. On NFS, FUSE and
tmpfs there are no stamps, so three of three such pairs came back as copies, with exit 0. `mount` compared only chunks, and split a
private and a public name on any file system.

## Options

Only the last was built. Later, [a bounded table](disk-order.md#hard-links) came to read most linked files once; the digest still joins the names that it misses.

| Option | Outcome |
|---|---|
| Join by inode, length and mtime alone | An inode number can be reused during a backup, and some servers give two files the same. That restores wrong bytes, which is worse than a copy |
| Record the ctime without trusting it | The same, on just the file systems whose times aren't trusted |
| Read each inode once, and give every name its chunks | It needs a table of all linked files, which has no bound on a host of `cp -al` trees. A closed name would also have to wait to see whether a public one follows |
| Cut linked files without regard to the parent | Linked databases lose their patches, and the private name still differs |
| Compare the bytes while restoring | It would mend old snapshots too, but a lookup in `mount` could read terabytes |
| Record a digest of the bytes in each linked entry | Chosen. It keeps no state, and is exact |

The digest costs 16 bytes a name, and a second hash of the linked files that are read. It needs level 3; older snapshots are still joined
by chunks or stamps. `restore`, `dump` and `mount` now use one table, so `mount` keeps an entry for each linked file that it has shown.

A file that changes between the reads of two of its names is still restored as two files, each with the bytes that were read there.
