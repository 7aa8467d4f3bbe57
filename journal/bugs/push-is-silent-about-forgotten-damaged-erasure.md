# A push was silent about an erasure from a forgotten, damaged snapshot

Found by an independent test of the mirror, by a model.

**How it showed.** The push exited 0, and the mirror still gave the erased file.

**Cause.** Only listed snapshots counted as left out.

**Fix.** A forgotten one counts too while the mirror shows an earlier version, so pushes exit 3 until that has expired.

**Test.** `a_push_is_incomplete_while_the_mirror_shows_what_was_erased_from_a_forgotten_and_damaged_snapshot`.
