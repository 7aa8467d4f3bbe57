# A hard link with preallocated space was restored as two files

Scripts: `preallocated-link-restores-as-two`. Found by an independent test of the backup on the host, by a model.

**How it showed.** A file with a hole and unwritten space had a name in a closed folder. It held still, and came back as
two files.

**Cause.** The digest that joins names depended on where the holes were. Unwritten space is a hole until it is cached,
and data afterwards.

**Fix.** Holes and zeros hash alike. Digests from before and after this differ, so such names are joined by their chunks
or stamps.

**Test.** `a_links_digest_is_the_same_whether_zeros_are_read_or_are_holes` in `host/backup/src/tests/linking.rs`.

A name whose reading is taken over from a stopped backup still has no digest.
