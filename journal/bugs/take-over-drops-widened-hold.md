# A take-over dropped a hold that had a released hold's name

**Found** by an independent test of the mirror, by a model.

**How it showed.** Both clusters released a hold, and the original made another of that name. After the take-over, its snapshot could be forgotten.

**Cause.** The take-over removed the hold by its name alone.

**Fix.** A released hold stays away only if the original's is [just as it was at the fill](take-over-drops-longer-rules.md).

The hold `lost-ledger` is compared by its date, since it can be very large. The first version didn't compare it at all, and so brought it back.

**Tests.** `a_take_over_takes_in_a_released_hold_only_if_the_original_has_made_it_again_or_widened_it` and `a_take_over_brings_back_the_hold_of_the_originals_recovery_only_if_that_has_renewed_it`.
