# A moved guest's stale copy became `latest`

Found by an independent test of virtual machines, by a model.

**How it showed.** A guest moved with its disk, and stayed defined on the first member. Both saved it with exit 0, and the daily rule
expired the real snapshot.

**Cause.** Every member saves a guest into one series, and nothing compared their copies.

**Fix.** A member notes each image's mtime, and refuses a stopped guest whose images are all older than the newest that another member has
saved. Adding a bitmap no longer moves that time. The time of the other's backup wouldn't do, since the stale copy may be saved first on the
night of the move. Block devices have no such time.

**Test.** `libvirt::a_copy_that_a_moved_guest_has_left_behind_is_refused`.
