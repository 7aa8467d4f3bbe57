# A named folder that becomes a symlink counts as lost

Scripts: `latest-skips-folder-turned-link`. Found by an independent test of the fixes to restores, by a model.

**How it showed.** A named folder was moved, and a symlink took its place. Later backups saved it in full but warned of
a loss, and `restore latest --path` gave the files from before the move, with exit 0.

**Cause.** `Judge::new` in `series/losses.rs` follows a move only from a link to a link.

**Fix.** None was tried yet.

**Test.** The script.

Open.
