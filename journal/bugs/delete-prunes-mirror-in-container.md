# `--delete` emptied a folder inside a mirror

**How it showed.** An independent test, by a model, restored into a container's volume that was a mirror's `packs`. The
packs were deleted, with exit 0.

**Cause.** A mirror was known only by its top, which the container couldn't see.

**Fix.** A folder that holds a mirror's pack, segment, catalogue or first manifest is spared, by that file's name and
magic. A marker in each folder would have left existing mirrors unprotected.

**Test.** `a_folder_inside_a_mirror_is_spared_where_the_mirrors_top_is_out_of_sight`, in
`crates/cairn/tests/cluster/reading/covering.rs`.
