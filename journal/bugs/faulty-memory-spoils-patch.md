# Faulty memory can spoil a patch

Open. It was on the list of known bugs (L16), and has never been seen.

**What was tried.** Between twelve backups of a changing file of 40 MiB, 195 bits of the cached signatures were flipped.
Every backup restored, and only sent more. A flip in a running process wasn't produced.

**Why it stays.** A host makes a patch without having its base, so it can't try the patch. A restore and `check
--read-data` name a wrong one. A folder's credential can't, since a region's name needs the host's key. A flip between a
plain chunk's hashing and its sealing would pass a backup too, so only memory with ECC closes the kind.
