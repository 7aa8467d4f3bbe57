# A damaged record of level 5 overflowed the stack

The existing test `levels_3_and_5_keep...` in `cairn-format` aborted, after revisions had been added. No release had the bug.

A revision keeps its snapshot's id, so `SnapshotRecord::id` now reads the record's public part. The error for a public part that is cut short named the id, and so called it again.
A host could have stopped a node with such a record.

Those errors now name the record's digest. The same test covers it.
