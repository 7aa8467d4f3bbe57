# `latest` takes a folder that has only its marker, if that is a folder

Scripts: `latest-is-only-a-marker-folder`. Found by an independent test of the fixes to restores, by a model.

**How it showed.** With `--exclude-if-present .git`, `restore latest --path` gave only `.git`, with exit 0, though an
earlier snapshot had the files.

**Cause.** `Held::at` in `read/latest.rs` enters a folder before it asks whether that is a marker.

**Fix.** Nothing inside a marker counts as files, unless the marker itself was asked for.

**Test.** `reading::latest::a_marker_that_is_a_folder_counts_as_little`.
