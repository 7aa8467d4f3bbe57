# A restore didn't know the real path of a named link

Also: `path-restores-only-link`, `restore-changes-folders-above-link`, `restore-replaces-linked-device`.

**Found by** an independent test of restores, by a model.

**How it showed.** After `backup / /home`, with `/home` a link, `--delete` emptied the rest of the disk behind it, `--path /home` restored only the link, the folders above the real path were changed, and a device behind such a link was replaced by a file.

**Cause.** The files were saved under their real path, and the record had only the typed one.

**Fix.** The record lists each such link with its real path, which then counts as named. They stay out of `Details::paths`, which choose the series. Older snapshots lack the list: there `--path` only says that it is a link, and the folders above are still taken for saved ones.

**Test.** `reading::covering::the_real_path_of_a_named_link_counts_as_named`, `a_pipe_or_device_behind_a_named_link_is_not_replaced` and `deleting_in_an_unchanged_source_removes_nothing_however_it_was_saved`.
