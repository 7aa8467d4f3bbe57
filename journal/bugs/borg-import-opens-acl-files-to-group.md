# The borg import opened files with ACLs to their group

**Found by** an independent test of imports, by a model.

**How it showed.** A file of mode 600 with an ACL for the web server was imported as 640 without the ACL. After a restore, a neighbour in its group could read it.

**Cause.** The group's bits of such a file are the ACL's mask, and `borg mount` shows them without the ACL.

**Fix.** The guide unpacks each archive, as it does for restic. The script that mounts is in the reference, and stops at an archive that has an ACL. Both scripts that unpack first run `setfacl` on their folder,
which fails on a file system without ACLs, and removes any that files would inherit.

**Cost.** An archive with ACLs needs room to be unpacked.

**Test.** `migrating::an_import_keeps_acls_or_stops`.
