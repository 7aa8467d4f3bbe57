# A stopped check left the keys of chunks on the disk

**How it showed.** An independent test, by a model, interrupted a large check. Its scratch folder stayed, with the key
of each chunk that it had met, and the machine's own backup saved it.

**Cause.** The folder was removed only when the check returned.

**Fix.** The scratch files have no names.

**Test.** `a_scratch_file_has_no_name`, in `cairn-env`.
