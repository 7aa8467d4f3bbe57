# `--marked-only` kept bytes that were cut off

**Found by** an independent test of the known issues, by a model.

**How it showed.** A disk was shrunk and grown back. The backup exited 0 with the old bytes.

**Cause.** Cairn never asked such a server for its map of zeros, since some refuse that for unmarked blocks.

**Fix.** It asks, and unmarked zeros fail the backup. Where the server refuses, nothing can show a cut.

**Still so, and no fix exists.** Take a disk that was left alone, and one that was shrunk and grown again with preallocation. Under `--marked-only` both have the same size, the same empty bitmap and the same map of data, and
no unmarked block may be read. So Cairn gets the same answers from both. Only refusing the option would be exact. The script `marked-only-misses-regrown-disk` expects the failure.

**Test.** `a_bitmap_that_cannot_be_trusted_is_refused_where_nothing_else_can_be_read`, in `crates/cairn/tests/cluster/images.rs`.
