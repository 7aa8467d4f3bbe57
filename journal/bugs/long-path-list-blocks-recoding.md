# A long list of paths kept a change of the code from ending

Scripts: `long-path-list-blocks-recoding`. Found by an independent test of the store, by a model.

**How it showed.** After a backup of 3,000 named paths and a narrower code, `Recoding` stayed, and the drain was
refused.

**Cause.** A record of over 64 KiB was stored under the wide code. Nothing rewrites a record, and only groups of copies
can be narrowed.

**Fix.** Records are always stored as copies.

**Test.** `health::reshaping::a_snapshot_with_a_long_list_of_paths_does_not_hold_up_a_narrower_code`.

Such a record from an earlier release still holds the change up until its snapshot is forgotten and collected. Moving it
would give one name two groups, or one group two codes, and a recovery rebuilds both from the shards' headers.
