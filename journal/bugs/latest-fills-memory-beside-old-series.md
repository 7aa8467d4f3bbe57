# Choosing `latest` held whole listings in memory

**How it showed.** An independent test, by a model, restored 420,000 files beside an older series with the same folder.
That took 480 MiB, and 76 by the snapshot's id.

**Cause.** To see whether the other series had more, both listings of a folder were gathered whole. So did `diff`.

**Fix.** The two listings are merged as they are read, 256 tree chunks at a time.

**Test.** `comparing_two_snapshots_holds_neither_listing_of_a_folder_whole`, in
`crates/cairn/tests/cluster/reading/memory.rs`.
