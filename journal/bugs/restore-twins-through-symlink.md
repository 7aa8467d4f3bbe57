# One folder under two named paths left twins

**Found by** an independent test of restores, by a model.

**How it showed.** With `/bin` and `/usr` both named, each missing file came back twice, once as `NAME.twin-XXXX`, with exit 1.

**Cause.** Each path had its own list of the folder's names, so the second write met a name that it didn't know.

**Fix.** A name that has appeared with the same spelling, bytes, owner, mode and time counts as restored. The spelling matters: on a target that ignores case, equal bytes alone would hide the loss of a name.

**Test.** `reading::keeping::one_folder_under_two_named_paths_is_restored_once`.
