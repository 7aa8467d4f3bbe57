# A copy that was known to be torn replaced a sound file

**How it showed.** An independent test of restores, by a model, found this. A folder was restored in place for another file's sake. The live file was replaced by the mix that the backup had flagged, with exit 0.

**Cause.** The restore knew the snapshot's flaws only for `--delete`.

**Fix.** A flawed path replaces nothing without `--despite-damage`, or an undo point. It is still written where its name is free. All that replaces or deletes now takes a `Clearance`, which only the checks make.

**Cost.** A flaw is recorded as text, so all kinds count but [those of a spot check](right-snapshot-is-refused-for-a-stale-one.md). Flaws beyond those that the record has room to name are only counted in a warning, so [torn files are named first](unnamed-torn-file-replaces-sound-one.md).

**Test.** `a_file_that_was_saved_torn_replaces_nothing_unasked`, in `crates/cairn/tests/cluster/reading/sparing.rs`.
