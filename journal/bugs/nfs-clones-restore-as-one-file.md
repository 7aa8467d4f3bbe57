# Hard links in two clones on a share were restored as one file

Found by an independent test of backups of NFS shares, by a model.

**How it showed.** An edit of one site changed the other, and a restore in place left overwritten bytes.

**Cause.** Each Btrfs subvolume has its own inode numbers, and a share shows them all on one device.

**Fix.** The device that a link records is mixed with the path of its subvolume. On another kind of server, links across a folder that
happens to have the number 256 come back as copies. Earlier snapshots keep what they recorded.

**Test.** `subvolumes::the_names_of_a_file_are_not_those_of_its_clone`.
