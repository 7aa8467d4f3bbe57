# `--delete` removed the excluded files of a folder that had moved

**How it showed.** An independent test, by a model, moved `/var/www` to `/home/www`, left a symlink, and rolled the host back. The restore
deleted `/home/www` with the uploads that the job left out, and then couldn't restore the site.

**Cause.** The backup's patterns knew only the snapshot's own links, so the folder's new place was a stranger like any other.

**Fix.** Where a named path or a folder above one leads now is no stranger. Before anything is deleted, a walk also finds each
symlink that stands in place of a saved folder or of something left out, and what was left out there counts as left out where it
leads. Bind mounts that the snapshot doesn't record count alike. If the backup left anything out, `--delete` lists the folders once more.

**Test.** `what_was_left_out_of_a_folder_is_spared_after_the_folder_has_moved`, in `crates/cairn/tests/cluster/reading/covering.rs`.
