# A file that comes during a restore is destroyed without a check for damage

**Found by** reading the code.

**Cause.** A dry run decides whether a restore must verify the snapshot first. A file that came after it was replaced or deleted all the same, though it might be the last copy of a damaged one.

**Fix.** [A restore that skipped the check lets no bytes go](../accountable-restores.md#damage).

**Test.** `harm::without_a_trial_a_file_is_replaced_only_by_the_same_bytes`.
