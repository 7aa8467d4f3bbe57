# A deep folder that was out of reach for a moment stayed wrong in later snapshots

**Found by** reading the guided walk: the first way by an independent test, and the second while fixing it, both by a model.

**How it showed.** The walk closes folders that lie more than 16 deep, and opens them again by name. If a folder above had another name just then, and got its old one back:

1. a changed file kept its old content. That backup named the folder, but the later ones exited 0 with the same stale file;
2. a subfolder was missing from that snapshot and the later ones, and no backup said so.

**Cause.** In the first case, the rest of an unlisted folder's entries were taken from the parent without asking the guide. The next backup was told only of newer changes, and so kept them. In the second, the failed opening counted as a name that had gone, and was left to a later look. But the deep folder's inode hadn't changed, so no guide led there.

**Fix.** A first look that can't open a folder again drops the rest of its entries and names it, as a walk does. The next backup lists it and reads what is missing. Where a name can't be opened and its folder shows no change, that folder is pinned, so the later looks and the next backup list it.

**Cost.** One `fstat` for each name that goes between its `stat` and its opening.

**Tests.** `a_deep_folder_that_cannot_be_opened_again_keeps_no_stale_entry` and `a_subfolder_is_saved_though_the_way_to_it_was_renamed_for_a_while`, in `crates/host/backup/src/tests/misleading.rs`.
