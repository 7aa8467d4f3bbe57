# Restores ignored the ACLs of NFS 4

**How it showed.** An independent test, by a model, restored from and to a real NFS 4. A file that lost its ACL was open
to its group, `--map-owner` left the old user in the ACL, and a file inherited its folder's rules. Every restore from
such a share to a local disk exited 1.

**Cause.** `system.nfs4_acl` was an xattr like any other.

**Fix.** It is decoded, and treated like a POSIX ACL: its loss narrows the mode, also in `dump`, numbers in it are
mapped, and inherited rules are reset. One that only repeats the mode counts for nothing. Users and groups that it gives
by name aren't mapped.

**Test.** `a_file_from_nfs_4_that_loses_its_acl_is_no_more_open_and_one_without_real_rules_is_no_failure`, in
`crates/host/restore/src/tests/harm.rs`, and the test in `crates/base/format/src/nfs4_acl.rs`. Only the finder's
script, with a real server, covers inheritance.
