# `--delete` follows a named symlink into a mirror

Scripts: `delete-through-link-into-mirror`. Found by an independent test of the fixes to restores, by a model.

**How it showed.** A named path had become a symlink to a folder inside a mirror. The restore exited 0, and the packs
were gone.

**Cause.** `Pruner::begin` looks for a store above TARGET only, and a folder behind a symlink has other ancestors.

**Fix.** The target, each folder behind a symlink, and both ends of each mount have their real ancestors judged, under every
path that the table of mounts has for them.

**Test.** `reading::covering::a_mirror_is_spared_behind_a_link_and_at_either_end_of_a_mount`.

A container that is given only a mirror's inner folder can't see the mirror's top, and nothing in the folder tells.
