# A first push was not handed over

Found by an independent test of the disks and the mirror, by a model.

**How it showed.** It failed each time if the leader could read the bucket and not write it.

**Cause.** No node tried a write while there was no manifest.

**Fix.** In S3, where no mount can be missing, each always does.

**Test.** `a_first_push_to_s3_is_handed_over_by_a_leader_that_can_only_read`.
