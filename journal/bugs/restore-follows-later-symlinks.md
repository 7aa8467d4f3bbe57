# A restore destroys files behind a symlink that it doesn't check

**Found by** reading the code, and by an independent test, by a model.

**How it showed.** A folder below a named path had become a symlink, and `--path` named something beneath it. Or a named link led through a second one, which a deployment had since moved. Both times `--delete` removed files that no backup had, and exited 0.

**Cause.** Only a link at a named path was doubted, and only by its own text.

**Fix.** [Every link at or below a named path is doubted](../accountable-restores.md#symlinks-at-named-folders), unless the record says that it led to the same real folder.

**Test.** In `reading::accounting`, `behind_a_new_symlink_between_a_named_folder_and_the_chosen_path_files_are_only_added` and `a_named_symlink_is_trusted_only_while_its_chain_ends_in_the_same_folder`.
