# A merge dropped one side's audit record and its newer quota

Found by an independent test of the known bugs, by a model.

**How it showed.** After a wrong `--gone`, the old side's hold was missing from `cairn audit`, and its quota of 500 MB was 10 MB again.

**Cause.** Only the base's record was kept, and the base's quota always won.

**Fix.** The records are joined, and they show which side set each quota or right to import last. That goes by the two leaders' clocks.

**Test.** `a_merge_keeps_the_other_sides_audit_record_and_later_quota`.
