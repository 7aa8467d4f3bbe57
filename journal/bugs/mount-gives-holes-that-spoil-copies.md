# A mount's holes spoilt sparse copies

**How it showed.** An independent test, by a model, archived a saved volume from a mount with `tar --sparse`. Unpacked by bsdtar, 11,999 of
12,000 records were wrong.

**Cause.** `SEEK_HOLE` and `SEEK_DATA` gave offsets within a sector.

**Fix.** The mount shares [the export's fix](export-loses-bytes-after-hole.md).

**Test.** `the_holes_of_a_saved_device_are_told_in_whole_blocks`, in `crates/cairn/tests/cluster/reading/disks.rs`.
