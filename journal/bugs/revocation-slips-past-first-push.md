# A revocation slipped past a mirror's first push

**Found** by an independent test of the mirror, by a model.

**How it showed.** A host was revoked while the first push wrote its catalogue. Both commands exited with 0, and a cluster that was filled from the mirror let the credential in.

**Cause.** The push had copied the hosts already, and the revocation left no note in a mirror without a manifest.

**Fix.** It leaves the note there too.

**Test.** `a_revocation_reaches_a_mirror_whose_first_push_is_about_to_commit`.
