# A push called freshly erased snapshots damaged

Found by an independent test of the promises under load, by a model.

**How it showed.** It exited 3, though the check passed.

**Cause.** A record that was revised after the push had pinned its view counted as left out.

**Fix.** The attempt begins again.

**Test.** `a_push_does_not_call_a_snapshot_damaged_that_is_erased_as_it_begins`.
