# A node didn't read its own disk at a retired path

Found by an independent test of disks, by a model.

**How it showed.** A path was retired, and two disks changed places at the next start. A lone node called the packs on one of them lost.

**Cause.** A leaving path accepted only the very disk that was noted for it.

**Fix.** It accepts any disk with the node's label.

**Test.** `a_disk_is_read_at_a_retired_path_though_it_has_changed_places_with_another`.
