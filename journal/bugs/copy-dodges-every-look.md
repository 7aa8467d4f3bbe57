# A copy that was renamed ahead of every look was left out, with exit 0

The manual listed it as a limit.

**How it showed.** A file was copied and removed before its turn, and the copy moved to a folder that had been listed, in every later look.

**Cause.** The proof that a sweep missed nothing passed over any file that was born during the backup, and a sweep from before the recheck still counted after it. But such a file may be the only copy of an old one.

**Fix.** The proof starts again with the recheck, and passes over only what was born after that began. By then every old file is saved or removed. A copy that dodges all later sweeps is named, like any file.

**Test.** `rechecking::a_copy_that_is_renamed_ahead_of_every_look_is_saved_or_named`.
