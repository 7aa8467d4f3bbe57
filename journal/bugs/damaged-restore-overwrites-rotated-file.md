# A restore overwrote the last copy of a damaged file

**Found by** a reading of [the fix for `--delete`](delete-precedes-finding-damage.md), by a model.

**How it showed.** The store had lost a part of `log`, which a rotation had since renamed to `log.1`. A restore in place put the old `log.1` over it, and couldn't give `log` back.

**Cause.** Files were replaced before it was known whether all the others could be read.

**Fix.** A pass over the names looks for two entries that differ in size or time, one of which has a file in its way. Then the trial that `--delete` has runs first, and notes the first missing
bytes of each damaged file. A file that has those bytes at their offset is moved to `NAME.kept-XXXX` before its name is taken.

The first version also kept every file that was large enough, where the bytes weren't known. An independent test, by a model, showed that one lost listing, or a mere outage, then filled the disk and ended a rollback.

| Option | Why not |
|---|---|
| Keep every replaced file until the end | A rollback of a full disk has no room for that |
| After any damage, replace nothing | All that can be read must come back |
| After any damage, keep every replaced file | Programs read whatever lies in `conf.d` or a Maildir, and one bad chunk would litter them all |
| Ask the ledger whether the snapshot is damaged | It knows only of what a check or a repair has met |

**Cost.** A restore into an existing folder walks the listings once more. One that replaces files compares the target twice, and fetches what differs twice. A customer's restore is spared that, since its undo point has the file.

**It was still so** for a copy that was compressed or rewritten, or that had the very size and time of the file whose name it took, for a lost listing, and beyond 1,000 damaged files.

**Second fix.** The samples and `NAME.kept-XXXX` are gone. [After any damage, a restore replaces nothing](../accountable-restores.md#damage), unless it has `--despite-damage`.

**Test.** `reading::hindered::the_last_copy_of_a_damaged_file_is_kept_though_it_has_taken_another_name`.
