# The audit record misstated a change of the policy

**Found by** an independent test of the operators' roles, by a model.

**How it showed.** `policy set --keep-weekly 0` was shown with the options of the rules that were left, and without the one that it dropped.

**Cause.** The record has the whole new policy, which was printed as options, less the counts of zero.

**Fix.** The event says what the command leaves, with every setting. Comparing it with the event before was rejected, since a full record may have dropped that.

**Test.** `a_policy_and_a_schedule_are_described_by_their_settings`.
