# A scheduled expiry that failed waited for the next period

**How it showed.** Nothing expired for another day.

**Cause.** The schedule noted each attempt as an expiry.

**Fix.** After a failure, expiry stays due. It is tried again each minute, within the policy's hours.

**Test.** `a_scheduled_expiry_that_fails_is_tried_again_before_the_next_period`.
