# The mirror's object lock wasn't extended

A7 of the list of known bugs. Found by a review of the design, by a model. Its other half is `spread-uploads-pass-quota`.

**How it showed.** By reading alone: a pack that had been needed for longer than the bucket's retention could be destroyed with a node's keys.

**Cause.** An object's retention was the bucket's default, from when it was written.

**Fix.** Once under half of that is left, a push extends the retention of all that its manifest names, and leaves a note of the date. This had been ruled out because
the S3 library has no such request. But it will sign and send any.

**Test.** `a_push_renews_the_object_lock_of_all_that_is_needed_once_half_of_it_has_run_out`. Against SeaweedFS in compliance mode, a pack's date moved on as the
push said, and a longer lock stayed. It wasn't tried against Amazon.
