# A file's last copy expires if its folder comes back while the file is unreadable

**Found by** an independent test of expiry, by a model.

**How it showed.** Every snapshot of a job was flawed, by a log that was torn each night. A folder was gone for a night, and came back with one file unreadable. The only snapshot with that file expired.

**Cause,** by reading alone. The folder's loss counts as mended once most of it is back. An unreadable file is a loss of its own only if the parent has it, and the parent lacked the folder.

**Fix.** [Unreadable files now have notes too](last-sound-copy-has-no-note.md).
