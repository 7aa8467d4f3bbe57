# `--marked-only` kept bytes that were cut off

**Found by** an independent test of the known issues, by a model.

**How it showed.** A disk was shrunk and grown back. The backup exited 0 with the old bytes.

**Cause.** Cairn never asked such a server for its map of zeros, since some refuse that for unmarked blocks.

**Fix.** It asks, and unmarked zeros fail the backup. Where the server refuses, nothing can show a cut.

**Test.** `a_bitmap_that_cannot_be_trusted_is_refused_where_nothing_else_can_be_read`, in `crates/cairn/tests/cluster/images.rs`.
