# Named paths behind symlinks went missing with exit 0

Found by an independent test of backups, by a model. Three scripts show it: `disk-behind-named-link-exits-0`,
`disk-behind-inner-link-goes-unnoticed` and `missing-path-behind-link-exits-0`. A named link led to a disk that wasn't mounted, or a name on
the way was a dangling link. In the second, the last copy expired.

**Cause.** Losses were judged by the typed paths, where the tree has only a link. The mount that holds a link's target wasn't recorded. The
walk saved a name on the way as whatever it was, and never asked for what lay behind it.

**Fix.** The real path of a named link is a part. A link into another file system counts as its mount point. After the walk every named path
is looked up in the saved tree, and one that is absent or only a link is a flaw, whatever kept the walk from it.

**Cost.** A wildcard that matches a dangling link now exits 3.

**Test.** `a_disk_behind_a_named_symlink_is_missed` and `a_named_path_that_a_symlink_or_a_file_cuts_off_is_a_flaw` in
`cairn/tests/cluster/series/mounts.rs`, and `what_a_named_link_leads_to_is_missed_unless_the_link_leads_elsewhere` in
`host/series/src/tests/losing.rs`.
