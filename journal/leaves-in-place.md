# Comparing a stored leaf where it lies

## The problem

An hourly backup finds 999 of 1,000 files unchanged, yet it took each leaf of the stored tree apart, passed each entry through five lists, encoded the leaf again and hashed it, only to find the id that it had. A busy tree paid that
again in the recheck. The profile was flat: copies, the allocator and BLAKE3.

## The rule

If a folder's next names are just those of its next stored leaf, that leaf is one run (`walk/in_place.rs`). Each file is compared with its entry by the same tests as ever. Folders, and whatever fails a test or is due for a spot check,
take the usual way. If those come back as they were, the builder gets the leaf's old reference. The tree is the same either way.

Amended leaves take the usual way, since they age. So do all leaves of a parent that may have lost chunks.

| Option | Why not |
|---|---|
| Check a whole stored subtree first, and walk it only if it differs | With 0.1% changed, most large subtrees differ, and their files would be asked about twice |
| List no folder whose stamp is unchanged | A stored listing lacks what was excluded or unreadable then |
| Compare with the encoded rows, without decoding | Each test would have to be written a second time |

None of those was built.
