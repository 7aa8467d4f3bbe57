# A failed `host add` lifted a revocation

Scripts: `failed-host-add-undoes-revocation`. Found by an independent test of guards against bad input, by a model.

**How it showed.** With an `--out` that can't be written it exited with 1, and the next `host import` wrote that host a
working credential.

**Cause.** It enrolled the host before it tried the file.

**Fix.** It tries the file first, and revokes again if the write fails all the same.

**Test.** `changes::a_host_stays_revoked_if_its_new_credential_cannot_be_written`.
