# `--delete` removed the last copy of a damaged file

**Found by** a reading of the code, by a model.

**How it showed.** A file was renamed after its backup, and the store lost part of it. A restore with `--delete` removed the renamed file, and only then found that it couldn't give the old one back.

**Cause.** Deleting comes first, and asked nothing about the files' content.

**Fix.** If a dry pass finds anything to delete, a trial fetches and verifies all that the target lacks. After any damage nothing is deleted, the rest is restored, and the restore exits 1.

Deleting last would fetch only once. But a rollback of a full disk or quota needs the room first, a folder may stand where a file belongs, and a target that respells names would make restored files look like strangers.

**Cost.** Such a restore compares the target twice, and fetches what differs twice. Data that is lost between the trial and the writing isn't guarded against. A last copy that has
taken another of the snapshot's names has [its own fix](damaged-restore-overwrites-rotated-file.md).

**Test.** `reading::hindered::nothing_is_deleted_for_a_snapshot_that_cannot_give_a_file_back`.
