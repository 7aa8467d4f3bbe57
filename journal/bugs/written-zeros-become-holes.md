# Zeros that reserved space were restored as holes

Scripts: `written-zeros-become-holes`. Found by an independent test of the host's known bugs, by a model.

**How it showed.** A file had one hole of 4 KiB and 16 MiB of written zeros. Of 16,396 KiB allocated, 12 were after the
restore.

**Cause.** After a small hole, later ones are saved as zeros, and a restore made holes of all further zeros.

**Fix.** Only holes of under 64 KiB are saved that way, so a restore writes any longer run within a chunk. That holds
for old snapshots too.

**Test.** `zeros_that_are_too_many_for_a_small_hole_are_written` in `host/restore/src/filling.rs`.

Shorter runs of written zeros in such a file still become holes.
