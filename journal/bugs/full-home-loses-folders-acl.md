# A restore without room spoilt folders whose rights hadn't changed

Also: `failed-restore-leaves-folder-writable`. **Found by** an independent test of customers' restores under a quota, by a model.

**How it showed.** A folder that differed only in its time lost its ACL, and a read-only one in which nothing differed stayed writable. The undo was `done`, and mended neither.

**Cause.** The restore changed what it meant to put back later. It removed all of a folder's xattrs before setting them, and opened each read-only folder as it passed.

**Fix.** It removes only the xattrs that the snapshot lacks, and sets only those that differ. An undo doesn't take away one that it wants either. A read-only folder is opened just before its first change, for which an undo point has a record.

**Test.** `serve::undoing::a_restore_without_room_leaves_a_folders_acl_and_a_read_only_folder_as_they_are`.
