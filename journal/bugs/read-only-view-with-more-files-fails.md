# A read-only view with files of its own failed a restore in place

**How it showed.** It was a known issue. If a folder was bound twice, and the backup
excluded a subfolder only under the writable path, a restore in place exited 1.

**Cause.** A read-only view was passed over only if all its files came back through the other path. Otherwise the
restore tried to write to it.

**Fix.** Such a view is restored through the writable path, if that is restored too and neither has a mount beneath it.

**Test.** `what_only_a_read_only_view_has_is_restored_through_the_writable_one`, in
`crates/cairn/tests/cluster/reading/views.rs`.
