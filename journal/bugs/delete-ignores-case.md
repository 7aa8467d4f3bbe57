# A restore destroyed files on a target that ignores case

Also: `if-newer-overwrites-twin`.

**Found by** an independent test of restores, by a model.

**How it showed.** `--delete` took `photos` for a stranger when the snapshot had `Photos`. Under `if-newer`, `makefile` replaced a spared `Makefile`.

**Cause.** Names were compared by their bytes, and a spared file didn't use up its name.

**Fix.** If a name of the snapshot leads somewhere without being listed, a name with the same letters or the same inode stays. A spared file claims its name.

**Test.** `reading::keeping::deleting_knows_a_name_in_another_spelling`, and `a_file_that_is_spared_is_not_replaced_under_another_spelling`.
