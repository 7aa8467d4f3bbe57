# `--map-owner` left the old number in ACLs on XFS

**Found by** an independent test of the targets of restores, by a model.

**How it showed.** After an account was moved, its default ACL still named the old user.

**Cause.** XFS lists each ACL to root a second time, as `trusted.SGI_ACL_*`. That copy was saved, and set over the renumbered one.

**Fix.** Readers leave both names out, which also mends older snapshots.

**Test.** `reading::accounts::an_acl_is_renumbered_on_xfs_too`.
