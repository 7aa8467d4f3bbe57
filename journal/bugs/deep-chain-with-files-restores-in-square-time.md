# A deep chain with a file in each folder restored in square time

**Found by** an independent test, by a model.

**How it showed.** 3,000 levels took 0.65 s of processor time, and 30,000 took 40 s.

**Cause.** The first guess was that each batch opens its folder again from the target. That is so, but a profile of 12,000 levels had half of the time in the kernel's `__d_move`, and in
lookups that waited for its lock. For each rename, the kernel goes through all the folders above.

**Fix.** Below 256 levels, a draft takes a free name by a link. And a thread starts from the nearest of the last 16 deep folders that others had open. Replacing a file still takes a rename.

The look ahead for damage then brought square time back, in a target that existed: it built a path for each file that it would add. It now builds none, and is skipped if the target lacks all that is restored.

**Test.** `reading::hindered::a_deep_chain_with_files_is_restored_in_a_few_steps_for_each_level` counts the renames, and the names in all opened paths.
