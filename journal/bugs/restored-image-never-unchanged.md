# A restore took every aged image for changed, and filled its small holes

**Found** by an independent test, by a model, before any release had it.

**How it showed.** Right after a restore, `restore --dry-run` listed the disk as `M`, and a second restore wrote it again. A disk with 27 MB of data took 32 MB.

**Cause.** A region that is put together from layers has no id that its bytes give, so it never matched the target. It also has its holes of under 64 KiB within it, and they were written as zeros.

**Fix.** Such a region has a hash of its blocks' prints, with which the target is compared. Its blocks of zeros aren't written.

**Test.** `a_restored_image_keeps_its_small_holes_and_a_second_restore_tells_whether_it_has_changed`.
