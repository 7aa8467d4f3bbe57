# A push called freshly erased snapshots damaged

Found by an independent test of the promises under load, by a model.

**How it showed.** It exited 3, though the check passed.

**Cause.** A record that was revised after the push had pinned its view counted as left out.

**Fix.** The attempt begins again.

**Test.** Only the script that showed it, which now passes.
