# A revocation during a take-over's commit was lost

**Found** by an independent test of the mirror, by a model.

**How it showed.** The original revoked a host while a take-over wrote its catalogue. Both exited 0, and the new cluster and the mirror admitted the host.

**Cause.** Each side looked before it wrote, so neither saw the other.

**Fix.** Each also looks after it has written. The original then finds the new owner's manifest, and exits 3, or the new owner finds the note, takes it in, and writes a note of its own.
Every push of a filled cluster looks, so a take-over that is killed after its commit loses nothing either.

A cluster that was filled below level 6 takes no note in. Nor is one taken from another filled cluster, which may be a rehearsal. The take-over then names the revocation and fails.

**Left.** In those two cases, a take-over that is interrupted just after its commit doesn't name it.

**Tests.** `a_revocation_during_a_take_overs_commit_is_kept_even_if_that_is_killed`, `a_take_over_names_a_revocation_that_another_filled_cluster_makes_during_its_commit` and `a_revocation_whose_note_comes_after_a_take_over_does_not_pass_for_told`.
