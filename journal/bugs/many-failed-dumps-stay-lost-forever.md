# After 2,500 dumps had failed once, the host stayed flagged for ever

Found by an independent test of jobs and expiry, by a model.

**How it showed.** All dumps were back, and `--accept-loss` for their folder didn't help.

**Cause.** The losses that a record had no room for became one at `/`, which nothing could mend.

**Fix.** That loss lies at their common folder. It ends once the held snapshot's parts there are back, with nearly as many files and no more
flaws.

**Test.** `series::more_losses_than_a_record_can_name_still_hold_their_snapshot`.
