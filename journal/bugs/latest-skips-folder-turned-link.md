# A named folder that becomes a symlink counts as lost

Scripts: `latest-skips-folder-turned-link`. Found by an independent test of the fixes to restores, by a model.

**How it showed.** A named folder was moved, and a symlink took its place. Later backups saved it in full but warned of
a loss, and `restore latest --path` gave the files from before the move, with exit 0.

**Cause.** `Judge::new` in `series/losses.rs` follows a move only from a link to a link.

**Fix.** The survey notes where each named path was saved last time and where it is now, whatever kind it was and is, and each
part at or below it is judged at its new place. `latest` also passed over such a snapshot for a path below the link; that now
stands for its real path, in `restore` and `dump` too.

**Test.** `a_named_folder_that_has_become_a_link_stands_for_what_that_leads_to`, and
`a_named_path_that_becomes_a_link_or_a_folder_again_is_judged_where_its_files_are`.
