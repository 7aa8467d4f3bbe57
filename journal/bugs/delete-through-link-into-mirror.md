# `--delete` follows a named symlink into a mirror

Scripts: `delete-through-link-into-mirror`. Found by an independent test of the fixes to restores, by a model.

**How it showed.** A named path had become a symlink to a folder inside a mirror. The restore exited 0, and the packs
were gone.

**Cause.** `Pruner::begin` looks for a store above TARGET only, and a folder behind a symlink has other ancestors.

**Fix.** None was tried yet.

**Test.** The script.

Open.
