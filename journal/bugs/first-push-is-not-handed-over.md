# A first push was not handed over

Found by an independent test of the disks and the mirror, by a model.

**How it showed.** It failed each time if the leader could read the bucket and not write it.

**Cause.** No node tried a write while there was no manifest.

**Fix.** In S3, where no mount can be missing, each always does.

**Test.** Only the script that showed it, which now passes.
