# An import from restic's mount lost hard links and sticky bits, with exit 0

**How it showed.** The guide admitted it, but its script said nothing. With restic 0.14, two names of a file have different inode numbers, a folder of mode 1777 shows as 0777, and every device as 0:0.

**Cause.** The mount doesn't show them, so Cairn can't save them.

**Fix.** The script finds such files, by their counts of links and by `restic ls`, names them and stops. Its user then unpacks that snapshot, or accepts the loss.

**Test.** `migrating::an_import_from_restics_mount_stops_at_what_that_hides`.
