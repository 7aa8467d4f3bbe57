# One site's quota stopped the restore of all

**Found by** an independent test of other tools' bug reports, by a model.

**How it showed.** One site was at four fifths of its XFS project quota. The restore called a disk with 227 MiB free full, and left 195 of the other sites' 300 files wrong.

**Cause.** Any lack of room stopped the restore, and XFS reports a project's quota as `ENOSPC`.

**Fix.** `EDQUOT`, and a lack of room in a folder that has a project, fail only that file. Judging by the disk's free space was rejected: a failed draft is removed at once, so a full disk can look as if it had room.
If a disk with projects is really full, each file is named.

**Test.** `quotas::one_sites_quota_costs_the_others_no_file`, in the emulated machine, since it takes a kernel with XFS quotas.
