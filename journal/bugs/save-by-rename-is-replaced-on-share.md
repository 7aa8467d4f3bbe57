# On a share, a restore replaced a file that had just been saved

**Found by** a reading of [an earlier fix](never-overwrites-after-error.md), by a model.

**How it showed.** An editor renamed a new version into place just before `--overwrite if-newer` did so with its own. The restore exited 0, and that version was gone. A file that was created in that instant went the same way, also under `never`.

**Cause.** NFS and most FUSE programs have neither `RENAME_EXCHANGE` nor `RENAME_NOREPLACE`. The restore looked, and then made a plain rename, which destroys whatever has the name by then.

**Fix.** Where files may have to be spared, no rename goes over a name. The old file is moved aside, which takes whichever is there, and is judged afterwards. The draft gets its name by `link`, which fails if the name is taken.

**Cost.** The name is missing between those two calls, and no sequence of such a target's calls avoids both that and the loss. A reader may get `ENOENT`. After a kill just then, the old file lies beside its name
as `NAME.twin-XXXX`, which no restore takes for a draft. Each new file costs the server one more change. A plain restore, which is meant to overwrite, still replaces atomically.

A new name on a target without hard links was [fixed later](new-file-is-replaced-on-share-without-links.md).

**Test.** `a_file_that_is_renamed_into_place_at_any_moment_is_kept_on_a_share` and `a_file_that_is_written_after_the_last_look_is_kept_where_names_cannot_be_swapped`.
