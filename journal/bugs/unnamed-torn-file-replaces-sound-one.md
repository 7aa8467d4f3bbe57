# A torn copy that the record had no room to name replaced a sound file

**How it showed.** An independent test of restores, by a model, found this. A backup met 500 unreadable files and one that changed while it was read. A restore in place replaced that one with the torn copy, with exit 0.

**Cause.** A record names 32 KiB of flaws, in the order of their paths, and a restore spares only those that are named.

**Fix.** Files that changed while they were read are named first.

**Cost.** If those alone fill the room, the rest are still only counted in a warning. Refusing to replace any file would block the restore of a busy host, but [was chosen later](unnamed-torn-copies-replace-sound-files.md).

**Test.** `bad_copies_are_named_before_any_number_of_unreadable_ones`, in `crates/host/jobs/src/watcher.rs`.
