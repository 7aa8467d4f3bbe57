# The test of an interrupted backup failed now and then

**Found by** CI on a busy machine, in one run of three.

**How it showed.** In `an_interrupted_backup_fails_and_leaves_its_uploads_for_the_next`, the second backup sent all 2 MB again.

**Cause.** The test was wrong. It sent the signal once the command had written its 2 MB, but a backup reads that much ahead, and may not have passed
any of it on for upload. Forty runs side by side didn't show it. With the backup alone at the lowest priority on a crowded core, 22 of 25 did.

**Fix.** The command writes 12 MiB of zeros after the data, which is more than a backup reads ahead. Then 0 of 25 did. The data still fills no pack,
so only the checkpoint at the interruption stores it, and the bound is the same.
